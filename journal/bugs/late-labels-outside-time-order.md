# Late labels lower the predictions unless the rows are trained in time order

**Found by:** a model that tested the served model independently.

**Symptom:** On 14 days whose labels arrive a day late on average, the calibration is 0.92 with
`shuffle = true`, and 0.93 with files named `REGION/DATE.parquet`. It is 0.99 with `DATE-REGION.parquet`, and
with `region=` and `dt=` directories in either order (measured, one run each).

**Cause:** The intercept's fit looks for missing clicks at the end of the training order. A shuffled run has
them everywhere, and one that reads a region after another has them at the end of each region.

**Fix:** If a full date recurs among the files of one pattern, they are read by date. On 1.4 million rows in 3 or 12
regions, the calibration went from 0.93 to 1.00 with a mean delay of a day, from 0.79 to 0.96 with three days, and from
1.24 to 1.01 under a falling trend. With a delay of 0.3 days it fell from 0.98 to 0.97, and on 140,000 sampled rows,
where the last day's decline was not significant, it was 0.90 (measured). Such an input has the cost of a mixed order.
A model that tested the fix found that it also sorted `2026-01/day_01` by the day's number, so only full dates count.

**At a154f47:** open for `shuffle = true`. A fit in file order raised 0.93 to 0.99. But logs that are shuffled because
their last source has fewer clicks went from 1.00 to 1.08. The error is at most the share of all clicks that are missing.

**Status:** fixed by the [fit in time order](../label-maturity.md), if the rows have a time.

**Test:** `tests/service/test_calibration.py`.
