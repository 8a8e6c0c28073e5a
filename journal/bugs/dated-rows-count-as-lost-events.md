# A short day of dated rows counted as lost events

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** If rows had only a date and a day's delivery ended early, the stream was refused.

**Cause:** A row's position within its day counted as a delay.

**Fix:** A unit of the rows' times that has two thirds of its predicted matches is complete.

**Still open:** A day or an hour that ends early and also has half the usual rate is refused (simulated). Its counts equal those of a
whole unit with a somewhat lower rate that has lost its last events. With exact row times, the same stream is accepted.

**Test:** `tests/data/join/test_lost_events.py::test_rows_with_truncated_times_may_end_early`

The next test, `test_dated_rows_may_end_early_on_a_day_with_half_the_rate`, is expected to fail.
