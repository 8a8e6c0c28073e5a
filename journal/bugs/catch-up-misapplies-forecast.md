# A catch-up applied its forecast to the wrong level

**Found by:** a model that ran the nightly guide's job unattended. Release 785eb06d has the bug too.

**Symptom:** With weekends at 0.7 times the click rate, the run after a missed night was promoted with a calibration of 0.85 on its date.

**Cause:** The forecast is the change from the last trained day, but it multiplied the level of all trained days.

**Fix:** With `data.time`, it multiplies the level of the last day, unless that equals the level of all rows within three standard errors. A run on one day
is unchanged, and so is the forecast for delayed labels, which already refers to all rows.

**Test:** `tests/models/evaluation/test_plateau.py::test_forecast_of_a_catch_up_starts_from_its_last_day`
