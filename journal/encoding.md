# The encoding of a round's payloads

## Problem

With float32 rows, a worker of the 300-shard job moved at least 349 MB per round: 4.5 s at 78 MB/s, against 1.4 s for the round's logs. The deltas, which every worker downloads, were the largest part.

## Levers

Bytes are measured with `benchmarks/codec_round.py` at full size (50M parameters, 460,000 rows per shard). It trains one shard group and repeats its partial sums, so deltas without a row limit are lower bounds. Quality is measured with `benchmarks/codec_quality.py`: 60M generated rows, 64 shards in two levels, 12 rounds, 8M parameters, 3M holdout rows, the saturation rule, one run each. Differences of about 0.05 points are rounding noise: two unbiased variants score above float32.

Each row from the fifth on changes one setting of "4 bits".

| Variant | MB per worker and round | Retained, % | Against float32 |
| --- | --- | --- | --- |
| float32, gap-coded indices | 349 | 93.78 | |
| 8 bits | not measured | 93.79 | +0.01 |
| **4 bits** per factor, 8 per scalar | 79.0 | 93.72 | −0.06 |
| 2 bits | not measured | 93.53 | −0.24 |
| **Sampling at 0.5** standard deviations | 47.9 | 93.71 | −0.06 |
| Sampling at 1 | not measured | 93.62 | −0.16 |
| Sampling at 2 | not measured | 93.51 | −0.27 |
| **Deltas of 20%** of the rows | 45.8 | 93.68 | −0.10 |
| Deltas of 10% | 40.2 (computed) | 93.53 | −0.25 |
| Deltas of 5% | 37.4 (computed) | 93.24 | −0.53 |
| **bfloat16 values** | 0.4 less | 93.79 | +0.01 |
| The four in bold | 29.3 | 93.74 | −0.04 |

- **Sampling** is the downsampling of negatives, per row of the table. Most rows are touched once, by a non-click with an error near 0.03. The threshold is a multiple of the labels' standard deviation, so the added variance is at most about 6% of one row's at any click rate. A fixed row budget would have doubled the noise on balanced labels.
- **A fixed fraction of rows** gives every delta the same size once enough rows have changed, which is what the protocol's slots need.
- **bfloat16 values** matter little for a round. They halve what a replacement worker downloads, from 250 to 125 MB, and take a quarter off a stored version.
- **Gaps rather than a bitmap.** Computed: at the contribution's density of 8%, a bitmap costs 1.6 bytes per entry against 1, and at 1% (`linear`) 12.5. For deltas it would save 0.4 MB, too little for a second format.
- **Not built:** entropy coding of the planes.

The next step on each lever costs 0.1 to 0.2 points, and 5.6 MB (deltas of 10%) are worth 1.8% of the job. The defaults stay one step short of that.

## Other shard counts and the merge rule

Points of retained improvement against float32, one run each, with all four levers.

| Rule | Shards, rows, parameters | Deltas of 20% | Deltas of 50% |
| --- | --- | --- | --- |
| Saturation | 8, 4M, 5M | +0.08 | |
| Saturation | 8, 60M, 8M | −0.62 | −0.19 |
| Saturation | 300, 60M, 2M (deltas of 52%) | | −0.17 |
| Gauss-Newton (today's) | 8, 60M, 8M | −0.10 | −0.06 |
| Gauss-Newton | 64, 60M, 8M | −0.14 | −0.08 |

The −0.62 came from the row limit (−0.57 by itself). The guess was that the last residuals are lost, so a larger last delta was built. It made things worse: −0.96 with 50% of the rows and −1.23 with all. Probably shards keep reporting a correction that is still pending, so that residuals overshoot. It was removed. The Gauss-Newton rule does not have the problem, and the limit stayed at 20%. A new rule needs this measurement again.

## CPU

Measured on a shared machine, single runs unless stated otherwise. All steps work on blocks of at most 2 MB.

| Change | Before | After |
| --- | --- | --- |
| Transpose a block while sampling it, so that quantization vectorizes | 39 ns per entry | 6 ns |
| Undo log: prefetch both cache lines of an entry, unroll its copies, reuse its pages | 41 ms per shard | 26 ms |
| Spread the prefetches of a tile over the column passes when adding | 1.36 s in all | 1.42 s: no gain on this CPU |
| Encode sections on 2 threads | | Later measured and removed: `training-kernel.md` |

At 78 MB/s, today's 28.4 MB take 0.36 s. The rest of the distance to the roofline is 0.19 s of CPU time (`docs/reference/encoding.md`), most of it restoring and encoding, where a million random cache lines are read twice.
