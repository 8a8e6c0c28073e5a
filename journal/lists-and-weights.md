# Lists and weights in `fm` and `linear`

All figures are measured. A *gain* is the percentage of the possible improvement, from the base rate's
expected log loss to that of the true probabilities. A calibration is relative to the true probabilities.
The choices were made on seed 1, and `docs/results.md` reports other seeds.

## How the elements of a list count

The problem: a list has 0 to 1,024 elements, which may repeat or always occur together, while the merge rule
assumes that a fixed number of fields move a logit together.

Besides the shuffled retail workload (2M rows), I generated histories of a user's topic next to 6 scalar
fields. In *mean*, the truth has the mean of the elements' effects and an interaction with the topic. In *sum*, it
has their sum. *Padded* fills every list up to 100 with one value. Gains with 1 and 8 shards:

| Variant | Retail | Mean, length 8 | Sum, length 8 | Mean, length 200 | Padded |
| --- | --- | --- | --- | --- | --- |
| **Distinct elements, value 1/√n, pooled** | 82.3, 82.4 | 50.9, 52.3 | 61.3, 62.5 | 67.0, 69.8 | 48.8, 49.0 |
| Value 1 | 81.1, 81.1 | 46.6, 45.5 | 74.4, 72.9 | −38.9, diverged | 44.6, 42.7 |
| Value 1/n | 80.9, 81.1 | 34.0, 37.5 | 44.0, 44.8 | 51.6, 51.2 | 44.6, 44.3 |
| Repeated elements count | 82.4, 82.4 | 51.2, 52.6 | 61.0, 62.3 | 71.4, 73.2 | 43.5, 43.7 |
| Elements of one list interact | 82.3, 82.3 | 49.1, 50.1 | 61.9, 63.0 | 66.5, 69.0 | 48.8, 48.8 |
| Curvature times the squared value | 82.5, 82.5 | 54.1, 54.0 | 64.4, 64.4 | 73.5, 73.3 | 51.1, 50.4 |
| The first 3 elements as fields (default table size) | | 40.1, 39.0 | 46.9, 46.4 | 53.9, 53.5 | |

Counting repetitions gains 4 points where the truth counts them, and loses 5 with padding. It also lets a
step on `k` copies of one element be `k` times larger than the implicit step assumes, so I count each once.
An empty list adds nothing. No workload here has a truth with pairs of elements, so that option had little to gain.

The textbook curvature, scaled by the squared value, looked best in this table. But raising all elements of
a list together moves the logit `n` times as much as its diagonal says, and the merge then oscillates. With 32 shards:

| Curvature of an element | Two fixed lists of 1,000 | A list of about 30 as the only field |
| --- | --- | --- |
| **That of the row** | 29.5, calibration 0.97 | 38.8 |
| Times the value | 27.1, 0.90 | 27.3 |
| Times the squared value | 17.9, 0.74 | 10.0 |

So a list counts as one field in every default, at the price of 2 to 6 points where lists carry most of the signal.

## Weights

The problem: weights usually depend on the label. An implicit step damps a row of weight 10 more than a click
of weight 1, and many shards take large local steps. Default workload, 2M rows before 90% of the negatives were
dropped, gain and calibration:

| Variant | 1 shard | 8 shards | 32 shards |
| --- | --- | --- | --- |
| All rows, no weights | 52.5, 0.985 | 52.3, 1.001 | 53.1, 0.997 |
| Each row damped by its own weight | 46.3, 1.051 | 20.5, 1.438 | −68.5, 2.213 |
| All rows damped like the 90th percentile of the weight | 48.6, 0.993 | 48.2, 0.980 | 45.3, 0.969 |
| The same, with weights divided by their mean instead of the unit weight | 43.0, 0.992 | 42.9, 0.977 | 42.4, 0.976 |

Dividing by the mean, the obvious choice, makes a click count an eighth, so the priors are 8 times too strong. The
unit weight equates the gradient's variance with its curvature, which the click-rate filter and the guard assume too.

A bias remained, because a negative row reported 10 times the curvature of a click. Spreading the curvature over
both labels took `linear` on 64 shards from 0.961 to 0.989, and `fm` from 0.982 to 0.990. Downsampling only half of
the periods, or half of one field's values, gives 0.98 to 1.00 on 1 to 64 shards.

One weak case is left. With 99% of the negatives dropped, only 88,000 rows remain, and the calibration is 0.94, 0.98
and 0.68 on 1, 8 and 64 shards. The last has 6 rounds of 230 rows per shard, which no default chooses.

## The speed of plain rows

The first version made rows without lists and weights 9 to 16% slower to train, timed alternately on one core. A
constant row length and no weight sums in NumPy left 8 to 9%. Compiling the weights out of that kernel, together with
`.flat` iterators in the block loops, left 2%. Weighted rows without lists therefore use the kernel for lists.

## Time order on the retail workload

In time order, the Monday holdout had calibrations of 1.39, 1.04 and 1.13 on 1, 8 and 32 shards. I first suspected
lists and weights, but without either it was 1.28, 1.04 and 1.10, and 1.27 for `linear` on one shard. Halving the factors'
learning rate did not help. Training ends on the weekend, which has more clicks, and it sees Monday only in its
first seventh. Without the weekday, it was 1.16 to 1.19. Shuffled, it was 0.97 to 0.99, and the gain rose from 67 to 82.
