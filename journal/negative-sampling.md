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

`python -m benchmarks.sampled_reading` times the reader with everything that it does to all rows: the join's answers, the windows, the
rows that it sets aside and the profile. The input is one hour of the fortnight job at its full cardinalities, of which 27% of the rows remain.
The figures are CPU nanoseconds per row before sampling (measured on AMD EPYC with AVX2 kernels).

| Design | Streams | Streams in a chain | Parquet with a label column | Streams without sampling | Shuffled blocks |
| --- | --- | --- | --- | --- | --- |
| All rows are hashed and assembled, and then sampled (7ee9cce9) | 227 (221 to 237) | 354 (331 to 372) | 170 (157 to 218) | 208 (197 to 224) | 874 (831 to 931) |
| Hashes of all rows by column, and only the kept rows are assembled (795dcb21) | 198 (186 to 265) | 223 (209 to 250) | 156 (142 to 202) | 189 (171 to 207) | 1,001 (954 to 1,274) |
| 7ee9cce9 again, on a busy machine | 259 (248 to 325) | 356 (337 to 409) | 165 (136 to 180) | 203 (175 to 270) | 827 (717 to 905) |
| **Dictionary indices by column, and only the kept rows are hashed** | **168** (155 to 190) | **207** (192 to 222) | **105** (92 to 115) | 176 (154 to 353) | 917 (847 to 1,138) |

Each cell is the median and the range of nine runs. The first two rows alternated on an idle machine, and the last two on a busy one.
So the final design takes 0.58 to 0.65 of the time, which is far from a prototype's factor of four. **Shuffled blocks became about a tenth slower,** also
without sampling. Their batches have about a thousand rows here, and each column now takes more calls.

**The second design was a wrong guess.** It was meant to keep the validation, the presence counts and the fingerprints unchanged, and
by the kernels' times in a loop it should have taken about 60 ns. But a batch's hashes are 4.8 MB, which three later passes read from
outside the core's cache, so each kernel took twice its time in the loop. And 40% of the time was Python and small NumPy calls, about
2 ms for each batch, which smaller batches only multiply: 112 ns with 60,000 rows a batch, and 149 with 20,000. The slow times were first
blamed on the machine's load, until an idle machine gave the same.

In the final design, a plain field is an array of 16-bit or 32-bit dictionary indices (`HashColumn`). No array has all hashes, so a
batch can be a whole row group.

| Change | Its own gain |
| --- | --- |
| Batches of 250,000 rows instead of 60,000 | 167 to 130 ns (medians of six alternating runs) |
| One kernel call for a run of pages | 140 to 125 ns with uncompressed pages, and 149 to 128 with Snappy, in the second design (medians of 12). The minima differ by 12% and 9%. Snappy pages need a decoder in the kernel, which a test compares with the library's |
| A sparse integer column, such as a user id, is hashed only in the kept rows | Not measured alone. Of 2.3 dictionary entries per row, 1.8 are in two such columns |
| Integers are spelled with a table of four digits | 5.5 to 3.2 ns per value, and 30 to 17 above 10⁸ |
| A chain's samples sort only the hashes below a bound, and its sums are kernels | What a chain adds fell from 127 to 25 ns, in the second design |
| The rate model is applied to a field's dictionary | Not measured alone |
| The comparison with a separate holdout takes one row in 16 | Not measured alone. It would otherwise need every hash of every row |

That comparison samples about 500,000 training rows by their fingerprint. On over 8M rows, it now fingerprints a uniform sixteenth and
keeps a 16 times larger share of those, so equally many rows can match. The kept rows themselves would not do, because their classes
are not in the holdout's proportions, which the estimate of chance matches assumes.

The draw was first one kernel for all heads. It took 6 to 9 ns per row in three forms, although its hash takes 0.9. NumPy on a
contiguous column for each head is shorter, and its passes take 0.2 to 0.6 ns each.

**The roofline** is about 35 ns, from the kernels' times in a loop: 9 to unpack 21 columns, 4 for Snappy, 7 to hash, 5 to look up and
assemble the kept rows, and 10 to read the bytes. A prototype without the join, the times, validation and the profile took 36 to 43. What
stands in the way is about 70 passes over the labels, flags, times and positions of all rows, at 0.3 to 1 ns each: the join's answers (12%
of the time), the holdout's comparison (15%), the profile (9%) and the draw (9%). Each belongs to another layer, and fusing them would put
the rules of all those layers into one kernel.

### What is still done for all rows

- **Text and JSON,** which take about 420 and 1,400 ns a row with or without sampling. A row is malformed if any of its values is, so an exact
  `row_count` needs every value parsed, and the parser hashes a value in the pass that validates it. The presence counts and the
  spellings need those hashes too. Such jobs gain from the smaller prefetch, key lists and training only.
- **Lists, crosses and the inputs of expressions** in Parquet, for the same reason.
- **Mixed orders.** Interleaved partitions are sampled before they are mixed, in windows that are larger by the inverse of the kept share.
  Shuffled blocks are not: their batches have a few thousand rows, and sampling each took the reader from about 870 to 1,000 ns, and to
  1,600 with the final design. Streams of one label are mixed first too, since the intercept's fit needs both labels in training order.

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
