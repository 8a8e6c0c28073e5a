# The model's side of tables larger than a worker

**Problem.** Every worker, every thread of `reference` and the gate held the whole table at 64 bytes per hash bucket, and
a merge visited every row of its slice. 3,008 MB therefore ended at about 300M parameters, and a round's time grew with the table.

Unless noted, figures are measured by `benchmarks/large_tables/` on the fortnight job's rows: 64 shards, and 600,000
rows of 20 fields per shard and round. A shard then uses 1.25M hash buckets.

## The index

A `KeySet` has one word per 32 hash buckets: their membership bits and the count of smaller members. It lists, sorts,
unites and numbers keys, so one structure serves requests, relays, working sets and sparse sums. The training kernels are
unchanged: a working set has a power of two of rows, and a shifted row number is a hash that selects its row.

The prototype's open-addressing table needs a guess of the key count and a sort, and at 3 slots per key is as large at 1B
parameters (30 against 31 MB, computed), so it was not built. The price is a term that grows with the table: `list_keys` takes 23 ms
at 50M, 42 ms at 1B and 78 ms at 4B, and the index takes 312 MB at 10B.

## CPU per shard and round

Milliseconds on an idle EPYC, as the median of three runs, with no initial row. Parsing is excluded.

| Step | `deepfm` 50M | `deepfm` 1B | `deepfm` 4B | `fm` 1B |
| --- | --- | --- | --- | --- |
| List keys | 23 | 42 | 78 | 43 |
| Unite requests | 6 | 9 | 12 | 9 |
| Gather rows | 27 | 58 | 61 | 51 |
| Split at the relay | 24 | 30 | 30 | 34 |
| Build the working set | 28 | 34 | 48 | 34 |
| Train, with the index lookups | 846 | 863 | 885 | 211 |
| Encode the contribution | 86 | 110 | 121 | 371 |
| Partial sum | 43 | 53 | 66 | 165 |
| Merge | 25 | 63 | 65 | 305 |
| **Total, range of the runs** | 1,108–1,134 | 1,235–1,315 | 1,335–1,387 | 1,179–1,281 |

So 1B takes 1.11 to 1.16 times the CPU of 50M, and 4B 1.21 to 1.25 times. `fm` keeps its released bits, and with them
blocks of 2¹⁹ values, a dither seed that hashes the dense sums, and a merge of every row. Its column shows about what
each change gains for `deepfm`: at most 256 blocks save 260 ms of encoding and, with a seed of the sparse sums, 110 ms of summing.
The sparse merge saves 240 ms.

**Wrong guess:** we expected cache misses to dominate. Page faults did. On a busy machine, building a working set took 160 to
180 ms with new pages, and the first ratio of 1B to 50M was 1.30. A `PagePool` now retains the pages between rounds.

## Roofline of the time outside the rows

| MB per shard and round, 1B | Written | Read |
| --- | --- | --- |
| Contribution and request | 5.5 | 5.5 |
| Partial sum and union | 3.5 | 3.5 |
| Owner to relay | 10.4 | 10.4 |
| Relay to shard | 14.2 | 14.2 |

These 67 MB take 0.86 s at 78 MB/s, since the hops are serial. With 0.40 s of CPU, times the planner's 1.5 for Lambda,
and an assumed 0.3 s for eight requests' latency, the projection is 1.8 s before polling and stragglers. Without the
relay, 46 MB and six requests would remain: 1.4 s, for 58 more GETs per shard. The floor of the CPU is its memory
traffic, about 0.6 GB or 0.06 s, so the steps are 7 times above it. Encoding, at 90 ns per key, is the largest.

## Rows of 10 bytes

With bfloat16 rows, the last two hops had 19.7 and 26.7 MB. `deepfm` now sends an int8 per parameter and 6 bits per
accumulator, which saves 44 MB or 0.56 s a round (projected), and halves its broadcast delta. The owner keeps 16 more
bits, so rounding errors do not accumulate. One shard exchanges float32 and is unaffected.

The table has the expected log loss with 10 bytes minus that with bfloat16, in millionths, for 10M rows on 32 shards.

| Generator seed | Initial seeds 0, 1 and 2 | Gain of `deepfm` over sequential `fm` |
| --- | --- | --- |
| 1 | +2, −40, −25 | 750 |
| 2 | +26, +46, +13 | 390 |
| 3 | +104, −68, −12 | 940 |
| 4 | +27, +28, +63 | 570 |

The mean is +14 with a standard error of 13, or 2% ± 2% of that gain. Seed 0 ran on an earlier merge rule. One pair with
100M rows on 64 shards gave −54. So a cost of a few percent of the deep gain is neither shown nor excluded, and only this
generator was tried. `SparseTableExchange.has_narrow_rows` repeats the comparison.

## `deepfm`'s delta

A delta of the top 20% of the rows needs a pass over all residuals. It now has every updated row, which makes the broadcast
larger where a round updates most rows: 64 MB at 50M parameters. Working sets move less there.

## The digest

A serial hash of 1B parameters needs 2.5 GB in one process, or 32 s at 78 MB/s. A digest of slice digests would depend
on the shard count. So above 2²⁶ parameters, the table counts as the sum of one hash per row. Earlier runs keep their digest.

## Packed slices

A checkpoint omits initial rows if that halves it. It records its seed, because a warm start may have another, and would
otherwise regenerate other rows than the base had.

## The default size

The sample has 50,000 rows, so any count is a long extrapolation. In millions of ids:

| Input | True | Heaps' law, as in the planner | Chosen estimate |
| --- | --- | --- | --- |
| Fortnight, 5B rows | 140 | 1,705 | 81 |
| Fortnight, 100M rows | 3 | 53 | 6 |
| Retail, 1.68B rows | 250, and three crosses | 1,608 | 122–126 |
| The same with 5 consecutive rows per user | | 794 | 32 |
| Criteo-like, 1.68B rows | Unbounded tails | 222 | 10 |
| Calder, 1.68B rows | | 390 | 15 |

Chao's lower bound gives about 4 for the first row. The estimate is the geometric mean of both, per field, and omits a field
with fewer than 16 rows per id even by the lower bound. It was chosen after seeing the fortnight and Calder figures. The
table grows only from 25M ids, since Criteo-like logs gain just 0.14% of log loss beyond 50M parameters. Sessions in the sample
make the estimate too low.

## Quality on shards

Expected holdout log loss with rows, ids and table divided by 50, so 100M rows. Each cell is one run with one seed.

| Type | Shards | 50M | 1B | Gain |
| --- | --- | --- | --- | --- |
| `fm` | 1 | 0.105319 | 0.104651 | 0.000668 |
| `fm`, 24 rounds | 64 | 0.105345 | 0.104694 | 0.000651 (97%) |
| `deepfm` | 1 | 0.105196 | 0.104753 | 0.000443 |
| `deepfm`, 128 rounds | 64 | 0.104464 | 0.103935 | 0.000529 (119%) |

Against the small table on one shard, 64 shards of `fm` retain 94%. The sequential `deepfm` was erratic at that commit
(0.107214 at 250M), so its percentage is weak evidence.

## Two nights on real processes

`nights.py` ran `deepfm` through the command line on workers of 3,008 MB. They shared 3 cores of an overloaded machine, so
the times are pessimistic. The nights are short, so most rows stay initial and the checkpoints are small. Both nights were promoted.

| | 1B, 16 shards, 4M rows a night | 4B, 32 shards, 1M rows a night |
| --- | --- | --- |
| Worker's peak, and its plan | 1,195 MB, 1,353 MB | 2,221 MB, 2,272 MB |
| Invocations killed at the memory limit | 0 of 34 | 2 of 80 |
| Gate of the second night | | 722 MB, 141 s |
| `registry export`, private memory | 411 MB, 34 s | 559 MB, 119 s |
| `predict` of 1,000 rows, whole command, cached export | | 93 MB, 2.0–2.3 s |

The run recovered from both kills. Their cause is not established: probably a worker took over a second slice. A first merge
then held its slice twice, and now copies its two buffers in turn. That gate still had a function of 10,240 MB, which
is why its size now follows a slice. The export's predictions reproduced the run's log loss of 0.11041.

A second pair of 1B nights after both changes used only functions of 3,008 MB, the gate's too, and none was killed. Most workers
peaked at or below 1,050 MB, but one of the warm night at 1,888 MB, above the first pair's plan. `predict` took 1.9 s and
93 MB for 1,000 rows, and 3.7 s and 174 MB for a million. `reference` gave the first night's digest in 7,604 MB, of
which the slices are 6,676 MB.

At 50M parameters and 300 shards, `fm`'s partial sum, merge and delta give the same bits as before. Three alternating runs on the
busy machine showed no difference in time beyond their noise, which was 50%.

A gate reads both models' parameters in one process. Without initial rows, that takes 385 s at 4B and 960 s at 10B
(projected), so beyond about 9B it exceeds a function's lifetime.
