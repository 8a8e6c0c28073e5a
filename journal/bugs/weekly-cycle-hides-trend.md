# A weekly cycle hid a trend from the intercept

**Found by:** the calibration benchmark.

**Symptom:** Two weeks with high weekends and a rise of 0.4 in the logit gave a calibration of 0.85, in any order.

**Cause:** The last level was within the range of the first week's cycle, and the last week's mean differed from that of all
rows by just under 10%.

**Fix:** If each of the last seven days has moved the same way since a week earlier, the fit takes the last week's level. It
extrapolates that by the median change between consecutive days, which is 0 after a step. For trends of -0.4 to 0.6 that end on
three weekdays, calibrations of 0.74 to 1.24 became 0.97 to 1.05 (simulated logits). This needs 12 days of rows with times.

**Test:** `test_trend_under_a_weekly_cycle_is_followed` in `tests/models/evaluation/test_plateau.py`.
