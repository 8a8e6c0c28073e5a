# Negative sampling in the reader

## Problem

`training.negative_sampling_rate` acted only inside the kernels. Every row was still decoded, hashed, prefetched and had its keys
listed, so the workers pulled the table rows of negatives that they then skipped. At full size, keeping 20% of the negatives
lowered the fortnight job's bill only from $2.15 to $1.84 (measured, one run each). The same job downloaded 528 GB of its 391 GB of logs.

## Design

The reader draws, by a hash of the seed, the epoch and the row's position. The kernels get a rate for each row, so a model of the
rates needed no change to them. All heads compare one hash with their own rate, so their samples are nested.

| Question | Options | Choice |
| --- | --- | --- |
| What is hashed | The row id: not every job has one, and it is half of the fortnight job's bytes. The index in the task, as the kernels did: it depends on the shards, and needs the earlier rounds' counts, which a prefetch cannot know | The position in the file, which the join already needed. A resident input uses the row's index, so its model depends on no format |
| Where the holdout, the intercept's sample and the profile are taken | In the task, as without sampling: the prefetch would hold all rows. From the kept rows with weights: every count would become an estimate | In the reader, before the draw. The result travels with the task's last batch |
| The intercept's sample | One row of each stratum needs the row's index in the run. Restarting the strata in each task was committed first, and made a sequential model depend on its round count | A second hash of the position |
| The schedule of the step sizes | The index among the kept rows needs their total in advance, which rates for each row leave uncertain | Each kept row carries its index among all rows of its head, in 4 bytes |
| A shard's weight in the dense merge | | The learner adds the dropped rows' totals itself, because the merge divides by the round's exact row count |

The first hash had no salt, and with seed 0 it was the SplitMix64 stream from which the stream generator draws a row's user. Only the
negatives of frequent users were kept, and training diverged. No test saw it, because the oracle repeated the hash and used seed 7.

## Decoding only the kept rows

`python -m benchmarks.sampled_reading` times the reader, with the rows that it sets aside and the profile.

## Downloads

`python -m benchmarks.log_downloads` counts the bytes of the join and the rounds together, as multiples of the stored impressions
(measured on 8.5M rows; the join's 0.55 does not depend on the tasks).

| Files | Rows of a task | Before | After | Requests per file in the rounds |
| --- | --- | --- | --- | --- |
| 13 MB, one row group | 2.8M | 1.56 | 1.08 | 1.0 before, 2.0 after |
| 13 MB, one row group | 0.36M | 1.46 | 1.18 | 1.8 before, 2.4 after |
| 97 MB, six row groups | 2.8M | 1.09 | 1.07 | 7.0 |
| 97 MB, six row groups | 0.36M | 1.23 | 1.21 | 9.2 |

The excess at full size was a bug. Inspection reads `data.row_id`, so its layout said that the job needs all columns, and the rounds
therefore downloaded each file below 32 MB whole. The planner overestimated the rounds' downloads twofold for the same reason. The
layout is now described again for the training's columns. A file named `*.parquet` is also opened by its footer, which saves the request
for its head. Both columns of the table already have that saving in the rounds.

**The aim of 1.05 is missed.** Two things stand in the way:

- The time column, 5.4% of the bytes, is read by the join and again by the rounds, which need it for the open windows, the hourly labels
  and a chain's record. A row group's statistics would decide most windows, but late arrivals spread nearly every row group over several hours.
- A task that starts inside a row group downloads all of it. That is about 1% of the bytes at the fortnight job's 3.25M rows a task
  (computed), and 10% to 14% at 0.36M. Moving the tasks' bounds to those of row groups would make the largest of 16 tasks about 0.7 row
  groups longer (computed), and every round waits for that one. Downloading parts of a row group takes a request for each column.

With working sets, rows are parsed only during the barriers, which are too short to download a task's 104 MB. A worker with one shard
therefore downloads a whole task ahead, in the memory that its parsed rows leave (`plan_read_ahead`). On four workers with a core each,
a read-ahead of that size took a round from 2.96 to 2.78 s, for 60 MB (measured with `benchmarks.working_sets.round_time`, with
the same distance set by constants).
