# Complete input and hourly dates

## Waiting for partitions

A night that lacked 8 of its 24 hours was promoted. It had two thirds of the usual rows, as a quiet Sunday has, so no bound on
the row count separates the two.

| Option | Outcome |
| --- | --- |
| A stricter `min_row_ratio` | Refuses holidays, and a refusal is final although the logs may arrive minutes later |
| Require 24 hours | Blocks logs that never have a night hour, and misses a lost region |
| Compare file names | The number of `part-N` files follows the traffic |
| **Compare dated directories with those of the last 7 runs, relative to each run's date** | Runs of `train --date` and of earlier releases count. It costs 7 entries or specs and one more listing for each attempt |

Only the chosen option was built. Its plain form waits for ever in six cases, so these are left out:

- A fixed dated path, such as a holdout, does not move with the date.
- A permanent gap moves through a range as the date advances. It is awaited only until one run has accepted it.
- A backfill, or a run in the daytime, has read partitions after its due time.
- A feed that has stopped advancing has ended.
- A rare event, such as a conversion, has hours without a file. If the earlier runs had such gaps, the join's counts decide.
- A run with other paths or ranges says nothing about this job.

A marker counts in a parent only if that has the same date. Spark writes `_SUCCESS` at a table's root, where yesterday's
marker would vouch for today's files.

Directories such as `2026/12/`, `2026/Dec/` and `export_id=ID/` made it wait for ever too. A pattern for each notation would never
be complete, and awaiting only series that were seen twice would never wait in a layout with ids. So the listings decide: siblings
that never share a time are periods, and those that each last for one run are ids. Both become `*`.

A bare number after a date, as in `2026/03/01/07/`, tells partitions apart, but gives the rows no hour. It may be a shard's number,
and an hour would change the order and the record of existing chains.

A first run compares with what the last dates would have selected. That does not show how late the logs usually are, so the
date after one that has waited in vain does not wait. Logs without dated paths have no partitions. With
`data.train_range`, the next run trains the files that such a run has missed.

### The end of a wait

Models that tested the fixes found five more layouts that waited for ever, all by one cause: only a promoted run changes what is
usual, and the wait prevents that run. So while there are fewer than 7 runs, a wait ends after two dates in a row, and at least
6 hours, have had no run because of it. The first version ended every wait like that, which let the third date of a real outage
train without its source, and was undone. It also dropped the wait for every other source, so a date's stored error now names
the series that it lacks, and only those are waived. A partition that 7 runs had, even of fewer dates, is awaited until someone trains by hand, and each missed date
raises the outcome `missing`. The wait for the marker of `schedule.wait_for` has no end either.

A timeout of a whole series still let one lost hour end the wait for all later hours, so the error now names partitions, and a date
counts only for the same time of its interval. The two dates need not be consecutive, or sparse partitions would never all time out.

A gap that the logs also had one and two periods earlier was exempt for a while, for a source without weekends or nights. That
[broke the promise](bugs/partition-of-7-runs-is-not-awaited.md) about the last 7 runs, and was deleted. The dates before the first run
now [complete the baseline](bugs/sparse-partitions-block-schedule.md) instead, so weekends get runs, and the source never becomes usual.
Ending a wait once a later partition exists was rejected: hours arrive out of order.

## Hourly dates

| Option | Outcome |
| --- | --- |
| Make every `date` an instant | Changes the JSON of all released commands, and msgspec cannot decode a union of a date and an instant |
| **Store an optional `hour` beside `date`** | Earlier records decode unchanged, and a day orders as its midnight, so a nightly chain can continue hourly |

`{date-1}` stays one day, so a job keeps its window when it becomes hourly. The interval must divide 24, because `schedule.time`
would otherwise drift. Catching up needed no code, since the chain's record already excludes the trained rows of a range.

The gate's median of the last 7 runs would refuse each night's quiet hours. An hourly run is compared with the same hours
of earlier days instead. For a warm start on a range, the chain's record counts those. Other jobs use the entries of that hour, since
their rows may have no hour. Without an earlier day, the smallest of the last 7 models is the baseline.

## A scripted month

`python -m benchmarks.scripted_month` starts a chain and its schedule with a154f47. It continues them on the emulator for 28 nights
and 49 hours, with `keep_count = 7`. Both parts have late logs, missing hours, a leaked label, a rollback and an outage. The nights also
have a late file and a compaction. All 11 incidents gave an alert line, the served model was good after every date, and the served
chain had trained each of its 691,550 rows once (measured once, in 664 s).

The short version in the tests found that the first hourly run after nightly ones did not wait. Those nights now count for it.
