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
which an overfitted one usually is. It now excuses only one that does not beat a constant on its training rows either.

**Status:** open for a table that feeds no hidden layer, which lost the whole gain of its epochs when damped (0.985 for 0.961). It,
and `dcn` on a weak signal, can still end above a constant. The run fails if its holdout clearly shows that.

**Labels without a signal** stay open too. On 3,000 rows with 300 ids, default `fm` is 0.9% above a constant, and up to 1.1% (measured,
8 seeds). Tuning such small inputs, with linear rates down to a sixteenth, left 0.7% and up to 1.1%, because so few rows seldom show a
clear gain. Taking any gain left 0.9% and up to 3.8%. Neither was adopted.

**Test:** `tests/models/families/pytorch/test_served_model.py::test_dcn_with_several_epochs_is_not_worse_than_a_constant`, and
`tests/models/families/pytorch/test_several_epochs.py`. Its linear module and
`tests/models/test_default_quality.py::test_model_of_random_labels_is_not_worse_than_a_constant` are expected to fail.
