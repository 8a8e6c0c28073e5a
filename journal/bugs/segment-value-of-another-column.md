# A segment had the value of another column

**Found by:** a model that tested serving independently.

**Symptom:** The gender `f` was reported as `false`, and the store `001` as `true`.

**Cause:** One dictionary mapped hashes to texts for all segment columns, which share a hash key.

**Fix:** Its key includes the column.

**Test:** `tests/service/test_segment_values.py`.
