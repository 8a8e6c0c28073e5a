# An effect of each combination removes the epochs of counts

**Found by:** a model that tested aggregated rows independently.

**Symptom:** Plain counts got 2 epochs and a log loss of 0.2640, against 0.2482 with 32. 64e03f7 had 0.2652.

**Cause:** Such effects raise the dispersion as sums of unequal weights do, and a trial on unseen combinations cannot
predict them.

**Status:** Fixed by [`data.weight_kind = "count"`](../weight-kinds.md). Neither the dispersion nor the trial separates the two inputs. On 1,000 ads, keeping the epochs gave
counts with strong effects 0.3757 instead of 0.4035, but sums with weak effects 0.4049 instead of 0.3754, where a constant
has 0.3803 (measured). [The further epochs of aggregated rows were undone](aggregated-rows-learn-less.md).

**Test:** `test_counts_with_an_effect_of_each_combination_keep_their_epochs` in
`tests/service/submission/test_aggregated_rows.py`.
