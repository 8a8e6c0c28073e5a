# Shorter rounds

## Problem

At 300 workers a round took 3.3 to 5.7 s on real machines and about 2 s in the simulator. The spans
of a full-size run (measured, 12 rounds, Parquet) showed that a step's tail follows its bytes:

- The manifest was written 0.1 to 0.8 s after the last bundle, and the slowest worker had its deltas
  after 1.1 to 1.8 s. So the commit was not on the critical path.
- The median worker needed 0.7 to 1.1 s after the last bundle, also when all other bundles were long
  there. One store machine sent that bundle 300 times: 188 MB, at about 190 MB/s.

Dollars are computed at list prices. None of the changes below has run at full size by itself.

## Kept

| Change | Gain by itself |
| --- | --- |
| Entropy coding | 24 to 28% fewer bytes at the same bits, for 45 ms of CPU per worker and round (measured on full-size payloads). Job of 8 rounds: $0.441 and $0.425 became $0.427 and $0.412 (simulated, two seeds) |
| Short mantissas | A further 12% fewer bytes (`linear`: 28%), for 0.03 to 0.06 points of retained improvement (measured) |
| Slots from the last two rounds | Removes padding of 6 to 11% from contributions and of 20 to 40% from partial sums, from the third round with rows on (computed from measured sizes) |
| Four copies of each bundle | See below |
| Checks every 6 s in a round of the usual length | 3 checks of 4 GETs instead of 8 in a round of 20 s, about $0.001 of the 24-worker job (computed) |

### Entropy coding

An entry of `fm` had 9 bytes. In full-size payloads (`benchmarks/codec_round.py`, 700,000 rows), the
gap has 1.1 to 4.1 bits of entropy, the four scalar codes 4.5 to 5.8, and the vector's bytes 7.8.

| Coder | Contribution, 8.2 MB | Deltas, 11.3 MB | Encode and decode a contribution |
| --- | --- | --- | --- |
| zstd, one frame per section | 92% | 91% | 14 + 9 ms |
| zstd, one block per plane | 75% | 74% | 30 + 14 ms |
| Raw low bits and unary ranks, in Numba (chosen) | 76% | 75% | 18 + 10 ms |

zstd needs less code. But a manifest's digest covers the bytes of the deltas, so a replay after an
upgrade of the library could have failed to reproduce it.

### Short mantissas

24M generated rows, 64 shards, 6 rounds with a pilot round, 4M parameters. Each figure is the mean
difference over five seeds, paired with the same seed at 3 mantissa bits.

| Mantissa bits: weight, accumulators, vector's scale | Vector bits | Bytes per entry | Points |
| --- | --- | --- | --- |
| 3, 3, 3 | 4 | 6.76 | |
| 2, 2, 2 | 4 | 6.26 | −0.01 |
| 1, 1, 3 | 4 | 6.04 | −0.07 |
| **2, 0, 3** | 4 | 5.92 | −0.03 |
| 1, 0, 3 | 4 | 5.80 | −0.09 |
| 1, 1, 1 | 4 | 5.75 | −0.09 |
| 0, 0, 3 | 4 | 5.68 | −0.33 |
| 1, 1, 1 | 3 | 4.90 | −0.44 |

The chosen row loses 0.03 points at 8 shards, 0.06 at 2 (three seeds each), and 0.03 for `linear`.
The guess that rounding noise averages out over many shards was wrong: it is proportional to each
contribution's own noise, so it acts like fewer rows. Three-bit vectors were built and removed.

### Copies of bundles

Simulated with 300 workers and the smaller payloads. Figures are the median round's seconds and
dollars. A server of 200 MB/s per bucket reproduces the round of the real machines.

| Store | One copy | Four, and the commit reads all | Four, and it reads the first (chosen) |
| --- | --- | --- | --- |
| 32 buckets of 200 MB/s | 3.55 s, $0.069 | 2.91 s, $0.062 | 2.82 s, $0.060 |
| 16 buckets of 200 MB/s | 5.28 s, $0.098 | 3.54 s, $0.070 | |
| No limit, two seeds | 2.01 and 1.86 s, $0.044 | 2.51 and 2.56 s, $0.055 | 2.01 and 1.94 s, $0.046 |

Two copies gave 3.38 s and eight 2.88 s in the first row, with a commit that reads all. Such a
commit became the critical path of a fast store. Where one object can serve the whole fleet at
full speed, the copies cost 4% of a round. Whether S3 can was not measured.

## Not kept

The first four are simulated with 100 workers and 20 rounds, one seed each. "Noisy" adds a random
delay to every transfer, which gives rounds as long as the real ones. Polling is at a flat optimum.

| Variant | Plain | Noisy |
| --- | --- | --- |
| No change | 1.63 s, $0.0125 | 3.23 s, $0.0208 |
| The probe polls another input each time | 1.70 s, $0.0128 | 3.20 s, $0.0207 |
| Bundle and commit tasks poll three times as often | 1.66 s, $0.0126 | 3.19 s, $0.0207 |
| All polls 1.5 times rarer | 1.71 s, $0.0128 | 3.30 s, $0.0210 |
| Deltas are applied as they arrive, before the manifest | 1.65 s, $0.0125 | 3.21 s, $0.0208 |

These were estimated and not built:

| Idea | Why not |
| --- | --- |
| Train before the manifest exists | The slowest worker gets its deltas after the manifest |
| No bundles, with 48 larger slices | The hop takes 0.2 s. Larger merges and uploads would add 0.3 s |
| A slice's delta in an object of its own | At 300 workers the PUTs cost as much as 0.1 s of the fleet, and the whole write takes 0.08 s. With one level, the commit still has to wait for the state, which takes 4.5 worker-seconds a round: $0.0004 in six rounds at 1 GB |
| Set-aside rows as a section of the contribution | Saves $0.010 at 300 workers and six rounds, and $0.001 at 24. No contribution of the first epoch could be deleted before the end, and recomputed rows would still need their own key |
| Set-aside rows only in memory | Every replacement would read its shard's earlier rounds again, in the evaluation round |
| Compressing a slice's state | 30 to 60% smaller, but a day of all states costs $0.002, and the layout version would change |
