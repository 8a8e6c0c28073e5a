# Late rows shifted the forecast by a day

**Found by:** a model that tested release 785eb06d.

**Symptom:** With 0.3% late records, Friday's model had Saturday's level: calibrations of 1.25 and 0.83.

**Cause:** The last trained day was the middle of the last file's time range.

**Fix:** It is the end of `train_range`, of the closed rows or of the files, whichever is first. With `data.time` and no
range, the base's exact counts by hour give the lag.

**Test:** `tests/nightly/test_registry_history.py::test_forecast_is_for_the_weekday_of_the_date`
