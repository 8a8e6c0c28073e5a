# One rule for lost events

## The problem

A lost event turns a positive row into a negative one, and nothing else shows it. Release 785eb06d compared each hour's events with
its rows times the median rate, with exceptions for the first window and for dated paths. It accepted 40 missing hours of 72, a late
start, days without rare events and gaps after the last row. It refused a campaign's peak and late rows.

## The rule

1. Each row's first event within its window, or shortly before it, is a *match*. The histogram of their delays, convolved with the rows, predicts the
   matches of each bin. That covers the start, the end, long windows, filters, ranges and late rows without a special case.
2. A candidate is an interval with under a tenth of its predicted matches.
3. Its prediction is scaled by the rate in the same part of the other hours, days or weeks, whichever is lowest. That covers times
   that are cut to the hour, closed nights and weekends.
4. It is refused if 30 are still missing, and if 20 are usual there regardless of the rows. The second limit accepts a bot's rows.
5. It is accepted if the events of unselected rows are present as usual, unless 300 are missing and none matches, as after a change of the keys.

Only the rows that a chain has not trained on can miss events. If the rows' times are cut to a unit, that unit's total must be low too.

If a filter or a range keeps few rows, 30 matches take long. So an interval with under a tenth of the events of any row is also
refused, by both its neighbors and the cycles of up to eight days around the rows. That [includes](bugs/late-events-hide-the-only-lost-day.md) an interval
with almost all selected rows, unless a sample of the neighbors' rows [shows](bugs/quiet-day-is-refused-as-lost.md) that its rate is the usual one. The rows that have an id are tested by the same function.

A bin is a minute for up to three weeks of events, and at most 20 minutes. The owners count, because only they know the matches
and the duplicates. The counts make an answer larger, so `LabelJoin.has_details` keeps the bytes of earlier runs for their repair.
Those runs keep the hourly rule of their release.

## What was tried

All figures are simulated, with the generator of `tests/preparation/join/test_lost_events.py`: 1 to 30 days, 600 to 6,000 events, cycles,
campaigns, late rows, and windows of up to 15 days. Each stream loses 100 events, and at least 10 minutes, at its start, at its end
and at a random time.

| Version | Result |
| --- | --- |
| Bins from the 1st and 99th percentile of the hours | 29 of 1,500 losses accepted: times in another unit widened the bins. Quartiles fixed that |
| Equal weights for the phases of an interval | 5 of 500 complete streams refused, where stray rows extended the first closed night |
| No limit by the usual count | 31 of 120 streams with a bot refused. With it, 1 |
| All events count in the test for filters | 12 of 120 streams with five events per row refused. They are now divided by that factor |
| As chosen | None of 1,500 complete streams refused, and 1 of their 4,500 losses accepted, next to a closed night |

The limit counts the events of the selected rows, so it is weaker for other jobs. Of about 120 losses of at least an hour and 100
events of the whole stream, it accepted 12 under a filter that keeps 30% of the rows, 33 at 3%, and 46 within the windows of one
selected day. It also accepted 10 if 3% of the events remained as late ones, and 26 in streams with a lull, half of them filtered to 5%.

Step 5 and the comparison with other days came later. On 160 streams, they changed these counts (simulated):

| Streams | Before | After |
| --- | --- | --- |
| Complete, with a selected fifth of the rows whose rate falls to 4%: refused | 64 | 0 |
| Complete, with one selected day: refused | 4 | 0 |
| An hour and 100 events lost, under a filter of 30%: accepted | 20 | 23 |
| The same under a filter of 5% | 37 | 20 |

Two attempts failed. Subtracting the events at both ends of every gap, for batches, accepted 8% of the losses. Cycles with equal weights
for all bins took the days before a stream, which have only stray events, as evidence of closed hours.

Hourly bins were rejected without a run, since they miss any gap of under two hours that covers no whole hour. So was a factor for
each bin from the other days: rare events make it zero almost everywhere.

## What no rule can distinguish

| Loss | The complete stream that looks the same |
| --- | --- |
| Few events, or a stream that had few others | Chance, or a campaign with a low rate |
| Under about three bins | Events that are stamped in batches |
| A part of an interval's events, such as one of four writers | A lower rate |
| The same hours of every day or week | Closed hours. With a single day or week, those are refused instead |
| All events of a campaign with far more rows than the rest | A bot, which can be [refused instead](bugs/bot-burst-counts-as-lost-events.md) at the start of the logs |
| Everything after the last event, without `data.label_cutoff` | A stream that ends there. The rows are then open, so no label is wrong |
| One range of delays for rows of a short range | Another distribution of delays |
| A later time zone | A longer delay |
| An interval with almost all events of the stream | A lower rate, or [a bot's peak](bugs/lost-peak-with-almost-all-events-is-accepted.md) |
| Up to a third of a day's events, if the rows have only dates | A day that [ends early](bugs/dated-rows-count-as-lost-events.md). With a low rate too, it is refused instead |
| Most events of the only day whose rows the job lists | A [quiet day](bugs/quiet-day-is-refused-as-lost.md), which is refused instead |

## Cost

The join of 6M generated impressions with two streams took 11.0, 12.6 and 10.9 CPU seconds instead of 8.6, 9.1 and 7.1 (measured
alternately, on an overloaded machine). That includes the checks of the keys. About half of the difference was the search for gaps,
which does not grow with the rows, and which has since skipped most of its candidates.
