# A timestamp feature defeated the fitted intercept

**Found by:** a model that tested the served model independently.

**Symptom:** Later rows had a calibration of 0.445 with late labels, and 1.307 with a daily cycle.

**Cause:** The timestamp's bins absorb the level of each period, so the training rows looked calibrated. All
later rows fall into the last bin.

**Fix:** Inspection finds the timestamps whose last bin has a separate holdout. A second fit scores its rows in
that bin, and is used if the holdout confirms it. Dropping the bins would lose a real feature whenever logs are
sorted by it.

Without a holdout, the row order alone [is no evidence](clock-miscalibrates-model.md). So the field must also be
named like an event's time, and the logs must end within a cycle or in a continuing decline. Calibration on a later
week, for 14 days with 700,000 rows on 8 shards (measured, one run each):

| Logs | Before | If the last level occurred in the first half, or is immature | Chosen |
| --- | --- | --- | --- |
| Weekly cycle | 1.31 | 1.00 | 1.00 |
| Daily cycle | 1.47 | 1.00 | 1.00 |
| Late labels | 0.57 | 1.00 | 1.00 |
| Rising, falling | 0.97, 1.07 | 0.97, 1.07 | 0.97, 1.07 |
| A fall on day 4 | 1.04 | **1.19** | 1.04 |
| A sale on days 8 to 11 | 1.00 | **1.22** | 1.00 |
| A fall of 60% on the last day | 1.27 | **2.50** | 1.27 |

A cycle must have [the period of a day or a week](clock-fit-cancels-lasting-change.md).

**At a154f47:** open for a cross with such a field, a shuffled order, a single week, a holdout with incomplete labels,
and `holdout_fraction`, which the test had as an expected failure. Held-out rows lie within the logs, so one offset
cannot calibrate both them and later rows. A second one would change the export's documented formula.

**Status:** fixed by [new bins](../timestamp-bins.md), which replace the fit for the last bin.

**Test:** `tests/service/test_calibration.py`.
