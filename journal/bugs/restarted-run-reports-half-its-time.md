# `wall_seconds` of a restarted run ended at the restart

**Found by:** a model that tested release 785eb06d.

**Symptom:** A run of 26 s reported 14 s.

**Cause:** The correction of the worker's clock read the time of `result.json`, which then has the first evaluation.

**Fix:** It reads the key of the last manifest.

**Test:** `test_wall_seconds_end_at_the_second_evaluation` in `tests/service/test_restarted_run.py`.
