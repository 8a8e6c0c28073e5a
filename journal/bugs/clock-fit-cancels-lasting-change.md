# Without a holdout, the intercept cancelled a lasting change

**Found by:** a model that tested the fixes of calibration independently.

**Symptom:** With `event_time` as a feature, a click rate that halved on the last of 30 days gave a calibration of 2.00
instead of 1.24. A lasting rise after an earlier sale gave 0.82 instead of about 1.

**Cause:** The [fit for the last bin](timestamp-feature-defeats-intercept.md) took a late step for a continuing decline,
and one earlier sale for a cycle.

**Fix:** A decline counts only if the last cell has at most 45% of the last window's level. The first input has 1.24
again, but a real fall to less than that still counts as late labels.

**Status:** open for the earlier sale, whose rows are also those of a cycle of ten days.

**Test:** `tests/service/test_calibration.py::test_timestamp_keeps_a_lasting_level_without_a_holdout`. For the open case,
`test_timestamp_keeps_a_rise_after_an_earlier_sale` is expected to fail.
