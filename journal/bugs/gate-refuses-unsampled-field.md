# The gate refused a field that the sample had missed

**Found by:** a model that tested large inputs independently.

**Symptom:** A field that 40% of the rows had was "missing in 100.0%".

**Cause:** The gate compared profiles of two sampled files.

**Fix:** Each task of the first epoch counts the rows that have a value in each column, and the result stores the
totals. An incumbent of an earlier release has no counts, so its side of the comparison is still its sample.

**Test:** `tests/service/scheduling/test_lost_columns.py`.
