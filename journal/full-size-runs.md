# The main job at full size

**Problem.** Gains that were simulated or measured on one machine had twice failed to appear on 300 workers. These runs test them together, on logs of a seed (20270109) that decided nothing. All figures are measured on 133 machines, and dollars are computed at list prices.

## 300 workers of 3,008 MB

The targets are 45 s and $0.70. The formats ran in turn: gzip, Parquet, text.

| Logs | Release 0.1.0, one run | 12 rounds, one run | 10 rounds, the overlapped commit, the new grid and Parquet from pages |
| --- | --- | --- | --- |
| Parquet | 222 s, $3.37 | 73 s, $0.91 | 40.0 s, $0.631; 45.1 s, $0.706; 47.1 s, $0.762 |
| Gzip | 124 s, $2.11 | 48 s, $0.83 | 42.2 s, $0.686; 42.7 s, $0.695; 39.9 s, $0.663 |
| Text | 69 s, $1.04 | 59 s, $1.01 | 46.8 s, $0.770; 47.0 s, $0.756; 44.4 s, $0.754 |

The columns come from different clusters of the same shape, so they are not alternating runs. The gzip figure of the first column is that of commit d092141.

Gzip meets the targets in every run, Parquet in one, and text in none. The two slower Parquet runs had rounds of 4.6 to 6.6 s instead of 2.7, with 4 and 5 further invocations and no injected fault. Their cause was not recorded. A text run moves 401 GB through the same machines that run the workers.

What is left at this size: the fleet waits 5 to 7 s for its first rows (cold start and pilot round), a round takes 2.7 to 3.2 s for about 0.6 s of training, and a worker spends 15 to 18 s of CPU, more than half of it outside the rows.

## The planner's fleets

| Logs | Predicted | Measured | Target |
| --- | --- | --- | --- |
| Parquet, 12 × 2,048 MB | 156 s, $0.081 | 193 s, $0.095 | 300 s, $0.16 |
| Gzip, 12 × 2,560 MB | 185 s, $0.113 | 206 s, $0.122 | 300 s, $0.19 |
| Text, 24 × 840 MB | 249 s, $0.123 | 382 s, $0.174, with 23 workers out of memory | 300 s, $0.13 |
| Text, 24 × 1,024 MB | 236 s, $0.135 | 257 s, $0.139 | |
| Text, 32 × 896 MB | 191 s, $0.138 | 227 s, $0.152 | |

Predictions exclude the inspection. I had trusted peaks from tasks of 6M rows, and [the margin was too small](worker-memory.md#the-margin-was-too-small-at-full-size). Text therefore misses its target by 7%. About a quarter of its bill is requests, and the rest is proportional to the memory, so the next step is to find the 120 MB that the model lacks.

A rehearsal with a tenth of the rows on 6 workers had shown bills 25 to 35% above the prediction. The model lacked the heartbeats and the reads of supervision, which were added to it and made rarer before these runs.

## Against release 0.1.0 on one machine

16M rows, 2 shards and 4M parameters, in three alternating runs on an idle machine. The bill is that of functions and requests.

| Logs | 0.1.0 | This code | Ratio of the medians |
| --- | --- | --- | --- |
| Parquet | $0.00521, 0.00534, 0.00529 | $0.00242, 0.00254, 0.00250 | 0.47 |
| Gzip | $0.00472, 0.00478, 0.00478 | $0.00293, 0.00318, 0.00298 | 0.62 |
| Text | $0.00224, 0.00233, 0.00228 | $0.00295, 0.00294, 0.00295 | 1.29, which led to [a fix](planner.md#no-floor-under-the-bill) |
| A default job on 400,000 rows, before tuning was added | 13.3, 14.1, 13.5 s | 10.0, 11.5, 9.3 s | 0.74 |

## The measured code

The runs used commit 3d7a12f. The memory margin, `model.rank` and the amplification per feature came after it. The last one changes the digests, and in one process it left the full-size log loss at 0.131055 (seed 20270107). Tuning skips an input of this size.
