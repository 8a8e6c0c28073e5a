# Shuffled JSON lines with a weight took twice the CPU time

**Found by:** a model that compared versions independently.

**Symptom:** `reference` on 693 MiB took 47 s instead of 19 s.

**Cause:** The cursor of each of 4,096 blocks parsed the file's first 256 records in Python, to find their usual keys.

**Fix:** The cursors of a file share its schema, for up to 64 files, and only the members of those keys are traversed.
The second change alone left 43 s against 20 s.

**Test:** `tests/data/formats/delimited/test_schema_reuse.py`.
