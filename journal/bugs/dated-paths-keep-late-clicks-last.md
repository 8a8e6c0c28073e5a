# Dates in the paths kept late clicks last

**Found by:** a model that tested recent fixes independently.

**Symptom:** A detected final run of impure late clicks left 76% to 90% of the gain if the files had dates.
Clicks alone at the end of the last of 28 daily files left 83% to 97%.

**Cause:** Groups are interleaved only within a period, and the run was in the last one.

**Fix:** With such a run, all dates are one period if file order already has them in time order. Clicks stay
within their date if other rows are sorted too, or if the rows before them have no clicks. Merging the periods of
partitions that are read side by side lost the time order of short-lived partitions, and 21% of the gain.

So an input of up to 64 MiB keeps such periods, and the run is spread over the ordered rows afterwards. On 320,000 drifting
rows in three layouts with three seeds each, that changed the gain as follows (measured). Four layouts whose last rows
are a placement with a high click rate changed by -0.6% to +1.4%.

| Late clicks | 1 shard | 8 shards |
| --- | --- | --- |
| 15% | -3% to 0% | +1% to +6% |
| 30% | 0% to +6% | +5% to +9% |

**Status:** Fixed. [The workers' counts](../counted-labels.md) make such a run one stream beside all periods.
It had been open above 64 MiB if the periods could not be merged. Every period would have to enter the run's file, which
means decoding a compressed file up to there. A prototype gave each period a share of the run, in proportion to its size. On
320,000 drifting rows in five dates and two regions, read as a large input, it changed the gain by -2.7% to +1.4%, and
lowered it in 10 of 12 cases (measured: three seeds, 15% and 30% late clicks, 1 and 8 shards). It was not kept.

**Test:** `tests/data/order/test_runs.py::test_final_run_is_spread_over_all_dates`.

`test_final_run_is_spread_over_dates_that_recur` has the large cases.
