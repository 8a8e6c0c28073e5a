# Without a holdout, the intercept cancelled a lasting change

**Found by:** a model that tested the fixes of calibration independently.

**Symptom:** With `event_time` as a feature, a click rate that halved on the last of 30 days gave a calibration of 2.00
instead of 1.24. A lasting rise after an earlier sale gave 0.82 instead of about 1.

**Cause:** The [fit for the last bin](timestamp-feature-defeats-intercept.md) took a late step for a continuing decline,
and one earlier sale for a cycle.

**Fix:** A decline counts only if the last cell has at most 45% of the last window's level. The first input has 1.24
again, but a real fall to less than that still counts as late labels.

The rows of the second input are those of a cycle of ten days, but the timestamp states that period. So the last level
belongs to no cycle if the same time of earlier weeks has less than half of it, beyond the noise. Logs of up to a week
compare earlier days. This test only withdraws the fit for the last bin. Calibration on a later week, for 150,000 rows
on 4 shards with constant, cyclic and growing traffic (measured, one run each):

| Logs | 64e03f7 | Any earlier period | Days and weeks |
| --- | --- | --- | --- |
| A sale and a rise of 50%, in 7, 14 or 28 days | 0.97 to 1.05 | 0.72 to 0.77 | 0.97 to 1.05 |
| A sale and a rise of 20% | 0.97 to 1.07 | 0.87 to 0.89 | 0.97 to 1.07 |
| A dip and a fall of 25% | 1.00 to 1.24 | 1.24 to 1.25 | 1.00 to 1.24 |
| A constant rate | 1.01 to 1.12 | 1.00 to 1.01 | 1.00 to 1.01 |
| A daily cycle, in 1 to 14 days | 1.27 to 1.61 | 0.99 to 1.01 | 0.99 to 1.01 |
| A weekly cycle, in 12.5 to 28 days | 0.89 to 1.47 | 0.93 to 1.02 | 0.93 to 1.02 |

The cost is that a monthly cycle counts as a lasting change.

**At a154f47:** open for a sale one week before the rise, whose rows and timestamps are those of two weekends. In logs of
up to a week, the same holds for a sale on the first day. It is also open for a monthly cycle: after three months that end
in a peak of 0.3, later rows get 0.296 for a mean of 0.21, as with 64e03f7 (measured). A period of a month was not tried.

**Status:** fixed by [new bins](../timestamp-bins.md), which replace the fit for the last bin. A rise one week after a sale still looks like a weekend.

**Test:** `tests/service/test_calibration.py`.
