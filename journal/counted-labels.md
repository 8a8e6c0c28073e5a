# Counting labels on the workers, and restarting

## The problem

The client found sorted labels and late clicks by sampling, and then read the input itself: all of it up to 1 GiB, and up to
16 GiB on a suspicion. It still missed clicks inside a large file and impure runs before the end, and refused sorted logs above
16 GiB. [A count by the workers](late-clicks.md#a-check-that-was-removed) had been removed because it could only fail the job.

## The options

| Option | Verdict |
| --- | --- |
| Skip or damp a run when a task meets it | Not built. It discards clicks, and cannot move them to earlier rounds |
| A counting stage before every job | Not built. Healthy jobs would pay a pass |
| A successor with another run id | Not built. The gate, schedules, uploads and the cost limit would all have to follow it |
| A second training in the same run, decided by the evaluation round | Chosen. The counts travel with the rows that tasks set aside, so there is no new key or task |

If the sample already shows sorted labels, the same rounds run on empty batches. A separate scan of one round would be
cheaper, but its tasks could outlast a worker. A run of clicks can trip the divergence guard before the counts are merged, so
a run that any task has reported defers that guard to the final check.

## Finding a run

Each block reports the rows that exceed a minimum rate by the most (Kadane's algorithm on the positions of the rarer label).
Offsets are interpolated within the block. All figures below are measured with `reference`, once each, on a loaded machine.
`python -m benchmarks.order.late_clicks` has 2M rows with 6.7% clicks. A cell is the retained gain on 1 and 8 shards.

| 15% of the clicks | a154f47 | 6 times the odds | 4 times (chosen) | 3 times |
| --- | --- | --- | --- | --- |
| At 0.9, rate 30% | 97.6, 98.7% | 99.0, 100.2% | 98.9, 100.2% | 99.7, 100.1% |
| At the end, rate 30% | 96.8, 98.6% | 98.1, 97.9% | 100.0, 100.1% | 99.8, 100.2% |
| At the end, rate 23% | Not run | 91.4, 96.5% | 99.3, 98.7% | 99.5, 100.1% |
| At the end, rate 14%, never a run | Not run | 98.6, 99.8% | The same | The same |

A factor of 3 would also restart a real doubling of a rate of 30%. A run whose rate is near the threshold is found only in
part: with a factor of 6 and smaller blocks, the second row had 93.6%. Pure runs went from 98.8 to 99.6% to 99.7 to 100.2%.
Frappe, MovieLens-1M and iPinYou keep their order with each factor.

## Sorted labels

`benchmarks.order.compare`, 1.5M rows, six layouts on 1 and 8 shards: text and drifting gzip logs are within 0.7 points of a154f47 in
all 24 cases. `benchmarks.order.time_features` on text is within 0.0004 of its loss in all 16.

With 0.4% clicks in sorted daily files, the first version retained −4% and 10% on two seeds, against 71% and 79% before. The order
was right, but tuning had raised the learning rate 16-fold. I guessed that the trials had the wrong bias. That was not it: the tuning
sample had no click at all. Such a sample now keeps the defaults, which gives 90% and 92%. With 0.8% and 1.5% clicks, both versions
retain 91 to 92% and 85%. So tuning on samples of sorted labels remains weak.

## The cost

Reading a shard's share of 4,190 files makes the same requests for the same bytes. The median CPU time of seven alternating
runs was 561 ns a row with the counts and 565 without for Parquet, and 432 against 382 for text. Single runs varied by
20%, and the minima differed by −6% and +4%. On 2.4M rows, blocks of 16,384 rows cost 12% to 20% of the reading, since each end
divides a batch. Blocks now have four times as many rows, except in compressed files. That was not timed again.
