# The schedule of a large network

A round costs the fortnight job about a cent at list prices, so the aim was the fewest rounds that retain 85% of the gain over `fm`.
All figures are measured with `benchmarks/deepfm/retained_gain.py`, one run each. A loss is the expected log loss above the truth's
in millinats, with the best intercept. `cubic` and `streams` decided, and `mlp` and `trees` confirmed. Two seeds of `streams` differ by 0.02.

**The first guess was wrong.** 64 rounds had retained 90% and 93% on [two generators](network-merge-rule.md#the-verdict). The stream
generator is harder, and needs about as many rounds as the default had. Its first measurements also lacked the intercept, which
changed single losses by up to 0.23.

## One change at a time

32 shards and 32 rounds. A blank cell was not run.

| | `cubic`, 48M rows | `streams`, 100M rows |
| --- | --- | --- |
| `fm`; `deepfm` on one shard | 10.62; 4.83 | 5.14; 4.09 |
| `equal`; `strided` | 6.37; 6.18 | |
| **`ramped`**, from which all later rows start | 6.03 | 4.45 |
| A ramp from 0.08 over 40% of the rounds | 6.03 | |
| None, 0.35 or 0.9 of the input is strided | | 4.55, 4.46, 4.52 |
| Dense rate times `K^0.5`; `K^0.1` | 6.37 for the first | 4.45 for the second |
| The owner's dense step times 1.5 | 14.81 | |
| 1 or 6 Newton-Schulz iterations instead of 4 | | 4.50, 4.45 |
| Momentum 0.8; 0.55 | 6.30 for the first | 4.47 for the second |
| Decay over 35% | | 4.50 |
| `float32` exchange | | 4.44 |
| Linear rate times 0.6; half its collinearity | | 4.46; 4.46 |
| Twice the factor rate with 50 times its prior | | 4.44 |
| Factor rate times 1.5 | | 4.60 |
| Factor rate times 0.7 (0.65 on `streams`) | 5.99 | 4.42 |
| Factors' collinearity 1.0 (1.5 on `streams`); 0.4 | 6.69; 12.82 | 4.42; 4.43 |
| That lower rate and collinearity 1.0 | | 4.37 |
| Collinearity that falls from 3 to 1.0 in the first 40% of the rounds | 6.08 | |
| That and the lower rate; falling to 0.5 | 5.91; 8.57 | |
| **Falling to 1.5**, and the rate times 0.8 | 5.92 | |
| A pilot of 4%; 15% | | 4.37; 4.30 |
| 4 shards; 96 rounds | | 4.29; 4.31 |

On `streams` the dense layers hardly matter, and the merge damps the factors too much. But `cubic` needs that damping in its early
rounds. The lower rate with a collinearity that falls to 1.0 also took `mlp` from 5.12 to 5.02 and `trees` from 7.50 to 7.14. It now
falls only to 1.5, because 0.5 is unstable and 128 shards of `cubic` prefer it (6.48 against 6.67). Shards of under a million rows keep
the earlier rule, since these runs do not cover them.

A longer pilot was rejected for large jobs: a task with a working set holds its rows, so the pilot would set every worker's memory.

## The round count

`streams` with 500M rows and 100M parameters, a tenth of the fortnight job. With their default rates, `fm` has 4.917 and one shard 3.420.

| 32 shards, `ramped` | 64 rounds | 91 rounds, the default |
| --- | --- | --- |
| The earlier rule | 3.719 (80%) | 3.637 (86%) |
| **The new rule** | 3.637 (86%) | 3.593 (88%) |
| With a collinearity that falls to 1.0 | | 3.551 (91%) |

The default stays at `16 √K` rounds. For `12 √K`, the planner projects $1.23 and 708 s instead of $1.27 and 737 s, because larger
rounds need more memory. That would leave no margin above 85%. The gain at 5 billion rows was not measured.

On the truth `fm` with 32M rows and 32 shards, the new rule has 4.60 and sequential `fm` 4.36, so it keeps 99% of the improvement.

## 300 small shards

`cubic` with 8M rows and 26 rounds. `fm` has 12.30 on one shard and 12.48 on these, and `deepfm` 8.58 on one.

| Change | `deepfm` | `dcn` |
| --- | --- | --- |
| None: a pilot of 10% | 11.00 (35%) | 13.16 |
| `ramped` | 10.79 | |
| A pilot of 25% and 52 rounds | 9.98 | |
| A pilot of 40% | 9.72 (69%) | 12.88 |
| That with one Newton-Schulz iteration; with the sequential dense rate | | 12.88; 13.26 |
| That with minibatches of 128 instead of 32 | | 11.77 |

So the pilot now has 10,000 rows per shard, up to 40%, which trades parallelism for quality. It retains 67% on `cubic`,
87% on `trees` and only 54% on `mlp`, against baselines without the intercept. `dcn` lost because its batch size
followed the small shards, also in the pilot. It now follows the larger of the two, and has 11.56.

## Tuned baselines

These runs have the [implicit steps](deepfm.md#implicit-steps), unless marked.

**A tenth of the fortnight job** (`truth=streams7`, a seed that decided nothing). The best of seven settings of `fm` has 3.881, and the
best of six of one shard 2.837, which predates those steps. Three seeds on 40 shards have 2.975, 2.970 and 2.984, and so retain 86% to 87%.
Before those steps, the first seed had 2.932, or 91%. The cause of that difference was not found.

**300 shards with 8M rows** and 4M parameters. The figures marked * are simulated: the product's learner and merge, with two slices.

| Truth | `fm` | One shard | The defaults | `ramped` in 53 rounds |
| --- | --- | --- | --- | --- |
| `cubic` | 12.298 | 8.577 | 57%, 60%, 64%* | 69% |
| `mlp` | 8.261 | 7.090 | 61%, 66%, 67% | 72%, 79%, 79% |
| `trees`, with untuned baselines | 19.450 | 10.966 | 89%* | 94%* |

On the truth `fm`, 1, 32 and 300 shards keep 99.6%, 99.2%* and 98.6%* of the improvement of `fm`. On `cubic`, `ramped` alone gained
0.13*, a momentum of 0.8 another 0.12*, and twice the rounds 0.25*. The last column was rejected: it doubles the rounds, and it turns
[an oscillation](bugs/deepfm-oscillates-on-nearly-constant-fields.md) into a divergence.
