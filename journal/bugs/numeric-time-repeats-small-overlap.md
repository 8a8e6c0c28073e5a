# A chain with numeric times trained a fixed file every night

**Found by:** a model that tested chains independently. Release 785eb06d has the bug too.

**Symptom:** With epoch seconds in `data.time`, a fixed file of 600 rows beside the dated path was trained in every night.

**Cause:** Only instants were excluded from a file, although the whole file had matched by its digest.

**Fix:** A file with numeric times is left out if it is unchanged, and each head has trained on it without a filter or with the job's.
A job with `warm_start_run` still trains it, since that key may ask for further epochs. A file that was rewritten, extended or trained
with another filter is still trained whole, as the guide says.

**Test:** `tests/nightly/test_numeric_times.py`.
