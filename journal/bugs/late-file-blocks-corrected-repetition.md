# A late file keeps a corrected run from replacing the first one

**Found by:** a model that tested release 785eb06d

**Symptom:** A second run of a date with a new filter continued from the first one, on only 237 late rows.

**Cause:** A job with `train_range` replaced a model of its date only if it had the same filter and range, or no unseen
row.

**Fix:** It also does if a sample shows that it selects over a quarter of that model's rows.

**Test:** `test_corrected_repetition_replaces_the_first_run_despite_a_late_file` in `tests/nightly/test_chain.py`.
