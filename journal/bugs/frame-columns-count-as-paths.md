# The column names of a frame were taken for paths

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** `score` and the `events` of `evaluate` reported a missing file with the name of a column.

**Cause:** Both iterate over their paths, and a pandas frame yields its column names.

**Fix:** `resolve_patterns` refuses a frame or a table, and says that it expects paths.

**Test:** `test_frame_is_refused_in_place_of_paths` in `tests/service/serving/test_loading.py`.

**Cost:** None.
