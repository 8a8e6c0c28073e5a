# Text logs above 64 MiB shifted the forecast by a day

**Found by:** a model that tested release 785eb06d.

**Symptom:** Saturday's model had Friday's level, a calibration of 0.82.

**Cause:** Such files have no known time range, and the lag then defaulted to one day.

**Fix:** The lag comes from `train_range`, or else from the base's exact counts by hour.

**Test:** `tests/nightly/test_registry_history.py::test_forecast_is_for_the_weekday_of_the_date`
