# One merge rule for networks

With its [first rule](deepfm.md#the-first-merge-rule), `deepfm` on 32 shards retained 47% to 98% of its gain over `fm`,
and `dcn` had [another rule](deep-model-merge.md). A round costs a large job a second or two of its whole fleet, so the
aim was more quality per round, with a rule that changes only the rows that a round touched.

A *loss* is the expected holdout log loss above the truth's, in millinats. `benchmarks/deepfm/click_stream.py` generates
the rows: 16 to 26 fields with millions of Zipf ids, in time order, with drifting weights and with half of the large
fields' ids replaced. **Only the truth `cubic` decided anything here.** `mlp`, `trees` and `fm` gave the verdict. (The
constants that did not change came from an earlier generator of the kind `mlp`.)

[A later study](network-schedule.md) changed the schedule of large shards and the pilot of very many.

## What was tried

These figures are simulated: the product's kernel with an exact exchange. Each is the mean of two seeds on 8 million rows
and 32 shards, unless marked. Seeds differ by about 0.2. `fm` has 12.46, and one shard of `deepfm` 8.74 to 8.92.

**The dense layers were the bottleneck.** With one seed and 128 rounds, the first rule had 9.67. With sequential dense
layers and a sharded table, it had 9.07.

| Change to the step of a weight matrix | 128 rounds | 64 rounds, with the table rule below |
| --- | --- | --- |
| None | 9.49 | 9.98 |
| Shampoo: both covariances of past steps, each with a gain of up to 2 | 9.10 | |
| Raise the small singular values of the mean change, up to 6 times | 9.05 | 9.26 |
| **The same, after momentum** | 9.02 | 9.18 |
| The same, by each shard on its own change | | 9.63 |

So 64 rounds with orthogonalization beat 128 without, and it needs no state. The last row would have left the slices as
they were, but a shard's change is mostly noise. Instead, a slice now holds whole matrices.

The function of the singular values matters with many shards. The first one, `g / (1 + (g − 1) σ² / ‖σ²‖)`, also
lengthens the largest directions if several are equal. On 64 million rows, 300 shards and 64 rounds it gave 8.00, and
Newton-Schulz iterations gave 5.81 (one run each; `fm` has 10.57 and one shard 4.31).

**The table rule was close to instability.** Half its collinearity diverged (17.6). With a pilot of 200,000 rows instead
of 800,000, the mean logit oscillated between −3.4 and −1.2 in the early rounds, and the run ended at 11.55, or at 12.89
with orthogonalization (one seed). The factors' accumulator is the mean over 7 columns, so it understates the curvature
along the gradient. Three times the factors' collinearity gave 9.50.

One change at a time from 9.18, with 64 rounds:

| Change | Loss | Adopted |
| --- | --- | --- |
| Decay over the last 15% instead of 30% | 9.08 | Yes. One shard gains as much |
| Rounds that grow 2 times instead of 7 | 9.11 | No: within the noise, and `fm` shares the schedule |
| A quarter of the rounds on 4 to 28 shards, with 10% of the rows | 9.12 | No. On 300 shards, 5.79 against 5.81 |
| Half the step of the output layer | 9.16 | No |
| Local table steps twice as large | 9.22 | No |
| Factors' collinearity 6 instead of 3 | 9.23 | No |
| Gain 12 instead of 6 | 9.25 | No |
| Dense rate times `K^0.4` instead of `K^0.3` | 9.29 | No |
| Momentum 0.8 instead of 0.7 | 9.33 | No. On 64 million rows, 5.54 against 5.32 |
| No momentum for the table | 9.63 | No |

Wrong guesses: narrow early rounds, which mattered most under the first rule, gain nothing now. A pilot of 4 million rows
instead of 1 million was worse on 64 million rows (5.71 against 5.06, one run).

## The exchange

Measured with the product, two seeds: the default encoding has 9.31 and 9.05, without row sampling 9.04 and 9.04, and
`float32` 8.93 and 8.99. So the encoding costs about 6 points of the gain at this size. It stays, for its tenth of the bytes.

## The verdict

Measured with `python -m benchmarks.deepfm.retained_gain`, the defaults and the default encoding. One figure per seed.

| Rows × shards | Truth | `fm` | One shard | Sharded | Retained |
| --- | --- | --- | --- | --- | --- |
| 8M × 32 | `cubic` | 12.298 | 8.577 | 9.180, 9.116, 9.059 | 84%, 86%, 87% |
| | `mlp` | 8.104 | 7.001 | 7.121, 7.140, 7.128 | 89%, 87%, 88% |
| | `trees` | 19.056 | 10.563 | 11.016, 11.220, 11.145 | 95%, 92%, 93% |
| 400M × 64 | `cubic` | 9.418 | 2.382, 2.367, 2.520 | 2.666, 2.722, 2.692 | 97%, 96%, 96% |
| | `mlp` | 4.979 | 2.097, 2.243, 2.131 | 2.374, 2.451 | 92%, 90% |
| | `trees` | 13.736 | 2.989 | 3.393, 3.381, 3.383 | 96%, 96%, 96% |
| The same in 64 rounds | `cubic`; `trees` | | | 3.132; 3.721 | 90%; 93% |
| 8M × 300, 4M parameters | `cubic` | 12.298 | 8.577 | 10.998 | 35% |

At 8M rows, each baseline is the best of three factor rates, and for `deepfm` also of half the dense rate. At 400M, `fm`
had two factor rates, and `deepfm` a second dense rate on `cubic` only. Those sequential runs predate the
[fix of the drift](deepfm.md#drift-of-the-dense-weights). The last row has only 26 rounds, and `fm` on those shards has 12.478.

On the truth `fm` with 8M rows, a constant has 30.39, `fm` 6.131, and `deepfm` 6.209 on one shard and 6.307 on 32. It keeps
99.7% and 99.3% of the improvement.

The planner expects `K` shards and `R` rounds to retain `K^(−0.3 / √R)`. That gives 90% for both default sizes above, and
72% for the last row. It ignores the row count, and the planner never chooses shards as small as those.

## `dcn` and users' modules

They share the rule, with the squared gradient for the curvature. Their earlier rule limited every row to 3.2 times the
mean over all shards, which starved rare rows. A user's loss can have any curvature, so `min_fraction` keeps such a limit,
but over the shards that touched the row. `dcn` has none: on 32 shards, that took it from 11.69 to 10.75 (one shard 9.36, `fm` 12.40). On 8 shards it has 10.67, so it
still retains only about 55%. On 300 shards it has 13.16, which is worse than the 12.48 of `fm`.

The warm-up and the decay of `deepfm` took sequential `dcn` on Criteo from 0.4661 to 0.4681, so both keep their local step
sizes. Holdout RMSE of `examples/delivery_time` on a million rows, measured with two seeds. One shard has 3.110.

| Rule | 8 shards | 32 shards |
| --- | --- | --- |
| Earlier | 3.217, 3.216 | 3.453, 3.458 |
| Shared | 3.105, 3.104 | 3.174, 3.176 |

The golden `torch` job, which is far from converged, got worse: 0.6029 against 0.5961, where one shard has 0.6003.

## `dcn` on workers with the earlier rule

These jobs have 10M rows, 8M parameters and 32 shards. Their 4 workers shared 3 cores, so the times are pessimistic.
Retained improvement is relative to a sequential `dcn`. The row for `fm` was measured with one amplification for all features.

```sh
python benchmarks/deep_model.py --row-count 10000000 --parameter-count 8000000 --worker-count 4 \
    --dense-rates 0.002 --embedding-rates 0.03 0.05
```

| Model | Retained improvement | Rounds | Time | Bill | Peak memory |
| --- | --- | --- | --- | --- | --- |
| `dcn` | 96.6% | 48 | 231 s | $0.13 | 597 MB |
| `fm`, without tuning | 97.6% | 24 | 45 s | $0.039 | 632 MB |
