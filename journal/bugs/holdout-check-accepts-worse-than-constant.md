# The holdout check accepted models up to 19% worse than a constant

**Found by:** a model that listed the exceptions of [that check](late-label-is-worse-than-constant.md).

**Symptom:** Of 484 random jobs with a holdout, 28 gave a head whose true loss was over 5% above a constant's. All succeeded, one with a normalized
entropy of 1.09 on 10,000 holdout rows.

**Cause:** The check had four exceptions:

- It added 5%, 20 nats and four times the root of the constant's total loss. That is 16% on 5,000 rows with a click rate of 10%. The difference of two
  losses on the same rows has far less noise.
- It measured only the loss with the best intercept, and overfitting also spoils the model's own.
- A module without an intercept had no check.
- A module passed, also on its training rows, if it had improved without yet fitting them.

**Fix:** A head fails if its reported normalized entropy exceeds 1.05, and if with the best intercept it is worse than a constant by over 2% and by three
standard errors of the rows' paired differences. The histogram of the logits gives that error. Every module that is trained with the log loss is checked, and an undertrained one gets its own reason.

**Check:** The jobs have all five types, 300 to 30,000 training rows, 20 to 10,000 holdout rows, click rates from 0.4%, up to 8 epochs and 16 shards, and often drift,
sessions, weights, a warm start or two heads. They decided nothing. The true loss is the expected one on 30,000 new rows, with the best intercept (measured):

| True loss over a constant's | Jobs | Failed before | Fail now |
| --- | --- | --- | --- |
| Up to 1 | 215 | 0 | 0 |
| 1 to 1.02 | 189 | 0 | 0 |
| 1.02 to 1.05 | 52 | 0 | 4 |
| Over 1.05 | 28 | 0 | 16 |

The other 12 have at most 300 holdout rows, or about 4 positive ones, which cannot show the difference. Of 4,028 holdouts of 10 to 5,000 rows scored with the true
probabilities, 2 fail, both with log-normal weights whose logarithm has a deviation of 2 (simulated).

**Regression:** The first version judged the training rows by the same rule. After all effects had reversed in the middle of 10,000 rows, that failed
models with 0.80 of a constant's loss on new rows (measured). The training rows therefore keep the wide margin. Only an undertrained module is judged without it,
and passes if it beats a constant on the last tenth of the rows.

A model that tested the fix found that it failed good modules with a margin or Dice loss, whose logits need not be calibrated. They are exempt again.

**Status:** open for those, and for regression and multiclass tasks, whose holdout sums have no variance. Nothing was tried for the last two, or for an
undertrained module with neither an intercept nor a holdout, whose training rows are not scored.

**Cost:** A module that is still worse than a constant after a short trial run now fails, unless `training.divergence_check_fraction` is 0.

**Test:** `tests/models/evaluation/test_holdout_property.py`, and `test_small_model_that_is_worse_than_a_constant_only_on_outdated_rows_passes` in
`tests/models/evaluation/test_constant_comparison.py`.
