# An empty file crashed a large job with a filter

**Found by:** a model that tested the recent fixes independently.

**Symptom:** With a part of 0 bytes and a filter that keeps the last days, `plan` and `train` ended with
`ZeroDivisionError`.

**Cause:** A stream of ranges divided by the size of each one.

**Fix:** A stream omits empty ranges.

**Test:** `tests/data/inspection/test_empty_files.py`.
