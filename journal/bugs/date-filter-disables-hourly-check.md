# An hourly job with a date filter had no check of its row count

**Found by:** a model that tested release 785eb06d.

**Symptom:** An interval with an eighth of its rows was promoted.

**Cause:** The chain had no comparable counts, and the gate dropped the other check regardless.

**Fix:** The gate falls back to the entries of that hour on earlier days, and then to the smallest of the last 7 models. A
first run whose range starts before the logs counts only for the intervals that had rows.

**Test:** `tests/nightly/test_input_shapes.py::test_only_complete_input_passes`
