# A timestamp feature defeated the fitted intercept

**Found by:** a model that tested the served model independently.

**Symptom:** Later rows had a calibration of 0.445 with late labels, and 1.307 with a daily cycle.

**Cause:** The timestamp's bins absorb the level of each period, so the training rows looked calibrated. All
later rows fall into the last bin.

**Fix:** Inspection finds the numeric fields whose last bin has the holdout, or without a separate holdout,
the instants that follow the order of the rows. The fit scores its rows in that bin, and so do the metrics and
the gate under `holdout_fraction`. Dropping the bins would lose a real feature whenever logs are sorted by it.
Not covered: a cross with such a field, rows in random order without a holdout, and a separate holdout from
the training period.

**Test:**
`tests/service/test_calibration.py::test_timestamp_feature_does_not_give_later_rows_the_level_of_sunday`.
