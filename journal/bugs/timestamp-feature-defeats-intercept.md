# A timestamp feature defeated the fitted intercept

**Found by:** a model that tested the served model independently.

**Symptom:** Later rows had a calibration of 0.445 with late labels, and 1.307 with a daily cycle.

**Cause:** The timestamp's bins absorb the level of each period, so the training rows looked calibrated. All
later rows fall into the last bin.

**Fix:** Inspection finds the timestamps whose last bin has a separate holdout. A second fit scores its rows in
that bin, and is used if the holdout confirms it. Dropping the bins would lose a real feature whenever logs are
sorted by it.

**Status:** open for a cross with such a field, and without a later holdout whose labels are complete. Guessing
from the row order [failed](clock-miscalibrates-model.md). The test has those holdouts as expected failures.

**Test:**
`tests/service/test_calibration.py::test_timestamp_feature_does_not_give_later_rows_the_level_of_sunday`.
