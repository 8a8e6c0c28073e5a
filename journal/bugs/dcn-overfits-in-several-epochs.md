# `dcn` overfitted in several epochs

**Found by:** a model that tested serving independently.

**Symptom:** With `epoch_count = 3` on 100,000 generated rows, the run succeeded with a normalized entropy of 1.64,
against 0.99 with one epoch (measured).

**Cause:** The embedding of a rare value encodes the labels of its rows. In the next epoch, the dense layers learn to
read them. The divergence guard sees only training rows. Failing a run by its holdout was rejected, because a faulty
holdout would then destroy a good model.

**Fix:** The merge that ends epoch `e`, unless it is the last, multiplies each embedding by `g / (g + 10 e²)`, where `g`
is the growth of its accumulator. The constant is divided by the shard count, because merged accumulators grow more
slowly, and is lower for light rows, because counts as weights need their epochs. Normalized entropy on the holdout,
with one shard and 3 / 8 epochs (measured, one run each, and all of these decided the rule):

| Between epochs | 50,000 generated rows | Criteo sample | Frappe |
| --- | --- | --- | --- |
| (One epoch) | 0.951 | 0.842 | 0.432 |
| Nothing | 1.619 / 4.597 | 1.213 / 2.900 | 0.386 / 0.366 |
| Freeze the embeddings | 1.172 | 1.024 | 0.433 |
| Freeze the dense layers | 1.012 | 0.904 | 0.421 |
| Reset all embeddings | 0.953 / 0.966 | 0.843 / 0.850 | 0.425 / 0.354 |
| Reset those with `g` up to 1 | 0.986 / 2.278 | 0.863 / 1.650 | 0.375 / 0.319 |
| Shrink with `3 e` | 0.966 / 1.490 | 0.855 / 1.157 | 0.372 / 0.288 |
| Shrink with `10 e²` | 0.955 / 1.031 | 0.844 / 0.870 | 0.380 / 0.284 |
| The same, times `min(d², 1)` (chosen) | 0.955 / 1.031 | 0.844 / 0.870 | 0.385 / 0.338 |

Setting all embeddings to 0 lost the whole gain of 8 epochs on Frappe with 8 shards: 0.441, against 0.353 before and
0.341 with the chosen rule.

Here `d` is the number of trained hash buckets per input row. A model that tested the rule without it found that 200
users and 100 items with a real interaction lost the whole gain of 10 epochs (0.96 for 0.81). They have 0.82 with it.

In a warm start, shrinking erases the base: with known rare users, 3 epochs gave 0.992 where one gives 0.831. So all
epochs but the last multiply each round's update by that share instead, with four times the constant. The ratios 1, 4
and 16 were compared on other seeds. With 3 / 8 epochs on one shard (measured once each; damped, 4 shards are within 0.05):

| The warm start's rows | One epoch | Before | Damped |
| --- | --- | --- | --- |
| 5,000 generated rows | 0.989 | 1.459 / 2.834 | 0.995 / 1.045 |
| One row for each known user | 0.826 | 0.919 / 1.673 | 0.827 / 0.829 |
| Three rows for each new user | 0.901 | 0.963 / 1.763 | 0.936 / 1.042 |
| An interaction of new, frequent values | 0.895 | 0.885 / 0.883 | 0.885 / 0.880 |
| Aggregated rows | 0.862 | 0.853 / 0.850 | 0.854 / 0.852 |

**A user's table** that feeds a hidden layer in a binary task is damped like a warm start, since shrinking would erase pretrained
rows. It feeds one if changing it changes the gradient of a trainable matrix with several rows and columns. A first version damped all
tables of such a module. A model that reviewed it found that a linear table beside a numeric tower then had 0.893 for 0.817. With 3 / 8 epochs of a small network on one shard
(measured once each, and none of these changed the rule):

| Rows | One epoch | Before | Damped |
| --- | --- | --- | --- |
| 5,000 generated rows | 0.990 | 1.010 / 2.027 | 0.987 / 0.986 |
| Criteo sample | 0.849 | 0.969 / 1.646 | 0.847 / 0.846 |
| 60,000 rows of Frappe | 0.470 | 0.486 / 0.530 | 0.481 / 0.501 |
| An interaction of frequent values | 1.000 | 1.003 / 0.949 | 1.002 / 0.949 |

The [check of the holdout](late-label-is-worse-than-constant.md) had excused every module that was better than before its training,
which an overfitted one usually is. It now [excuses none](holdout-check-accepts-worse-than-constant.md).

**A table that feeds no hidden layer** lost the whole gain of its epochs when damped (0.985 for 0.961). Another attempt, which was undone, gave it the
[limit on the logit's step](module-diverges-on-hundreds-of-fields.md), which is 2 divided by the root of the epoch count, and by the trained
values per row if those are below 1. If the progressive loss of the first epoch's second half is within 1% of a constant's, the divisor is the
epoch count itself. Normalized entropy with 8 epochs (measured once each, and all of these decided the rule):

| Module | Rows | One epoch | Before | Root of the epochs | The epochs | That rule |
| --- | --- | --- | --- | --- | --- | --- |
| Linear | 5,000 generated | 0.999 | 1.058 | 0.999 | 0.987 | 1.001 |
| | 20 fields, weak signal | 1.003 | 1.057 | 1.028 | 0.997 | 1.009 |
| | 4 fields of rare values | 0.941 | 0.872 | 0.872 | 0.872 | 0.872 |
| | 40,000 of Frappe | 0.787 | 0.601 | 0.601 | 0.715 | 0.601 |
| Linear layer on embeddings | 5,000 generated | 0.993 | 1.089 | 1.015 | 0.989 | 0.995 |
| | 20 fields, weak signal | 1.005 | 1.313 | 1.107 | 1.021 | 1.039 |
| Factorization machine | 5,000 generated | 1.024 | 1.639 | 1.019 | 0.991 | 1.021 |
| | 20 fields, weak signal | 1.007 | 1.568 | 1.062 | 1.005 | 1.019 |
| | 20 fields, strong signal | 0.903 | 1.312 | 0.897 | 0.915 | 0.932 |
| | 40,000 of Frappe | 0.506 | 0.509 | 0.510 | 0.648 | 0.494 |

Without the trained values, a factorization machine lost on frequent values (0.789 for 0.754). On a damped table, the limit cost a
multilayer perceptron 0.924 for 0.880, and on `dcn` it gave 1.050 for 0.926, so neither had it. A later bound counts a slope of at most 4 per
field, for modules that normalize their embeddings. It changes 0.932 above to 0.936, and the Frappe machine to 0.509. A bound of 1 lost most of the benefit (1.167).
Of 40 further jobs of four modules with 2 and 4 epochs, none lost more than 0.008 to the limit.

It was [undone](module-diverges-on-hundreds-of-fields.md) with the limit itself.

**`fm`, `linear` and `deepfm`** with epochs that the job sets got, in an attempt that was undone, the [reduced rates](noise-fields-give-worse-than-constant.md) of one epoch. An earlier attempt had
scored only the last block of the sample, which gives short-lived ids no credit. The trial ran the job's epochs, up to 32, without the last block and without a fold of random rows. The rates stay
unless the folds are worse than a constant by a standard error, and the last block is not better by one. The best reduction on both then wins.

Random jobs of 1,200 to 60,000 rows, 2 to 16 epochs and up to 16 shards, often with drift, sessions, an interaction, weights or two heads. The loss is the expected one on new rows, with the best
intercept (measured). The first set decided the rule, and the second has stronger signals and decided nothing:

| Jobs | Rule | Over 2% above a constant | Over 5% | Worst | Beat a constant before, and lose over 0.2% |
| --- | --- | --- | --- | --- | --- |
| 234 | Before | 86 | 51 | 77% | |
| | One fold, and any loss on both sets | 19 | 7 | 18% | 5 of 68, up to 3.1% |
| | Up to nine folds for few positive rows (chosen) | 18 | 6 | 20% | 0 of 68 |
| 176 | Before | 35 | 13 | 37% | |
| | Chosen | 6 | 2 | 11% | 2 of 78, up to 1.2%, both with 1,200 rows |

Two further checks found losses. If a positive and a negative row had the same features, each taught the opposite of the other, and the reduction took 0.54 of the possible gain to 0.19.
Such pairs now share a fold. And if all effects reverse at 46% to 50% of the rows, no set shows a gain, and a loss of 0.96 to 0.99 of a constant's becomes 1.00 to 1.01. That remains.

The cost is one more trial at submission, up to 9 for few positive rows, and five times as many if they are worse than a constant. The 234 jobs took about twice as long in one process on one
core, and the slowest submission, a `deepfm` with two heads and 16 epochs, about 11 s more (measured once).

It was undone after a model had tested it. With one click among each request's rows and a user id, a scored row's user had trained on the opposite label. The rates fell by 8 to 16 times, and the
holdout's gain from 0.0079 to 0.0018. Two days of aggregated rows lost likewise, from 0.0333 to 0.0098 (measured). Shuffled rows do not show which of them form a request, so no fold can keep them together.

**Status:** open without a holdout, for every type. The training rows cannot decide,
since the first epoch gains nothing and the last one much both on memorized noise and on a real interaction. A run [fails](holdout-check-accepts-worse-than-constant.md) if its holdout shows the loss.

**Labels without a signal** gave a default `fm` 0.9% above a constant on 3,000 rows. Tuning now [reduces its rates](noise-fields-give-worse-than-constant.md).
Two earlier attempts had failed: requiring a clear gain left 0.7%, and taking any gain, also of higher rates, up to 3.8%.

**Test:** `tests/models/families/pytorch/test_served_model.py::test_dcn_with_several_epochs_is_not_worse_than_a_constant`, and
`tests/models/families/pytorch/test_several_epochs.py`, whose linear module is expected to fail. The jobs with `epoch_count` in `tests/models/test_default_quality.py` are expected to fail.
