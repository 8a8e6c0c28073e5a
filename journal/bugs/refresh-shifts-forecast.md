# A refresh shifted the next night's forecast by a day

**Found by:** a model that read the code, and then reproduced it.

**Symptom:** After an afternoon refresh, a job with a lag of two days forecast the level of one day later, which was 20% off.

**Cause:** The lag came from the base's counts, and the refresh had newer rows than the nights.

**Fix:** It comes from the first run of the base's date, if that still exists.

**Test:** `test_refresh_of_the_previous_date_does_not_shift_the_forecast` in `tests/nightly/test_registry_history.py`.
