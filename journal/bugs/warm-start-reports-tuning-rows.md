# A warm start reported the tuning sample of its chain's first run

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** A night of 285,000 rows printed that it was tuned on 384,611 rows.

**Cause:** A warm start inherits the tuned settings with their row count.

**Fix:** `train` and `plan` say that the settings are inherited.

**Test:** `test_second_night_says_that_its_tuning_is_inherited` in `tests/service/test_nightly_output.py`.
