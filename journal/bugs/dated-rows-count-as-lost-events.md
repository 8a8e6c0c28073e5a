# A short day of dated rows counted as lost events

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** If rows had only a date and a day's delivery ended early, the stream was refused.

**Cause:** A row's position within its day counted as a delay.

**Fix:** A unit of the rows' times that has two thirds of its predicted matches is complete.

**Still open:** A day or an hour that ends early and also has half the usual rate is refused (simulated). Its counts equal those of a
whole unit with a somewhat lower rate that has lost its last events. With exact row times, the same stream is accepted.

Three other limits were tried on 902 complete streams with rows cut to the hour or the day, a rate from 0.4 to 1 in each unit, and an early
end in half of them. The 155 losses were 20% to 100% of a day, and at least 100 events (simulated).

| A unit is complete with | Complete streams refused | Losses accepted |
| --- | --- | --- |
| Two thirds of its matches, as chosen | 3 | 16 |
| Two thirds, lowered by its rows' share of its neighbors' | 2 | 20 |
| A half | 0 | 36 |
| A third | 0 | 57 |

Each refusal that a limit avoids costs at least four wrong models, so none was kept. Empty files for the hours after the end declare such a day complete.

**Test:** `tests/preparation/join/test_lost_events.py::test_rows_with_truncated_times_may_end_early`

The next test, `test_dated_rows_may_end_early_on_a_day_with_half_the_rate`, is expected to fail.
