# A catch-up applied its forecast to the wrong level

**Found by:** a model that ran the nightly guide's job unattended. Release 785eb06d has the bug too.

**Symptom:** With weekends at 0.7 times the click rate, the run after a missed night was promoted with a calibration of 0.85 on its date.

**Cause:** The forecast is the change from the last trained day, but it multiplied the level of all trained days.

**Fix:** For a job with a range, the forecast is divided by the mean level that earlier weeks give the dates since its base, relative to the last one. The days count
equally. A run on one day is unchanged, and so is the forecast for delayed labels, which already refers to all rows.

**Tried and undone:** Measuring the last day's level in the rows. A model that tested it found that a sale on that day was then served, with a calibration of 1.69.

**Still open:** A sale among the trained days still raises the level of all rows, and the gate judges that level without the forecast. That case, a Sunday and a Monday with 1.7 times
the click rate, now has 1.43 for one night. It had 1.20 only because this bug's error had the opposite sign (measured once each). A lasting rise on the last day gives the same training rows.
`test_forecast_of_a_catch_up_ignores_a_sale_on_its_last_day` in `tests/models/evaluation/test_plateau.py` is expected to fail.

**Test:** `test_forecast_of_a_catch_up_starts_from_the_mean_level_of_its_days` in `tests/nightly/test_level_forecast.py`.
