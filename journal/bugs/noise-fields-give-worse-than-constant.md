# Many fields without a signal give a model worse than a constant

**Found by:** a model that fixed [the divergence of `dcn`](dcn-diverges-on-hundreds-of-fields.md).

**Symptom:** On 10,000 rows of uniform fields with 100 values, of which 20 have a signal, a run without a holdout succeeds with these
gains in log loss over a constant on independent rows. The true probabilities gain 0.05. Measured once each, unless a range is given:

| Type | Fields | Gain on 1 shard | Gain on 32 shards |
| --- | --- | --- | --- |
| `dcn` | 60 | 0.015 | |
| `dcn` | 80 | -0.007 | |
| `dcn` | 100, with 10 lists | -0.054 to -0.029 | -0.001 to 0.003 |
| `deepfm` | 1,000 | -0.005 | -0.004 |
| `fm` | 1,000 | -0.011 | -0.022 |

With Zipf values, all three types beat the constant on 1,000 fields.

**Cause:** Probably each field's parameters fit the label noise, and these errors add up over the fields. The divergence guard scores
training rows.

**Fix for `dcn`:** Its rate of 2 divided by the field count gains 0.014, 0.016 and 0.012 on 60, 80 and 100 fields.

**Fix for `fm`, `linear` and `deepfm`:** The noise grows with the square of the learning rates. Tuning needed 20,000 sampled rows, which
a sample of over 496 fields never has, and could only halve the linear rate. Its last step now reduces both rates by up to 16 if the chosen
candidate has one epoch and is worse than a constant, from 1,000 rows. Three losses must agree, so that other jobs keep their bits:

- That of the blocks, which are scored before they are trained on.
- The same with each block's mean prediction corrected, since a run fits its intercept. This loss alone missed overfitted models, whose level is wrong too.
- The progressive loss, which gives credit for a drift and for sessions.

Several epochs have no such loss. A first version reduced their rates by the last block alone, and a model found that short-lived ids then lost 85% of their
gain (0.972 for 0.814). Requiring that the blocks show half of the first epoch's progressive gain repaired that case, and left 1 of the 8 bad jobs below.
It was undone too, because 15 of the 18 random jobs that this model found worse had several epochs, and no time remained to check it as widely.
[Trials of their own](dcn-overfits-in-several-epochs.md) were undone too.

With nearly all rows, the best reduction wins without a test of significance. With an eighth of them, it is the highest rate that is not
clearly worse than a constant, since more rows may reveal a signal. A smaller sample of very wide rows can only halve the rates. A warm start
inherits the rates before the reduction, because one weak night would otherwise slow a whole chain.

**Options:** 377 random trials of 500 to 200,000 rows and 3 to 1,000 fields decided the rule (simulated, without the second loss):

| Reduce if the trial is worse by | Over 1% above a constant | Worst | Lose over 0.3% | Largest loss |
| --- | --- | --- | --- | --- |
| (Never) | 54 | 2.1% | | |
| **Any amount** | 1 | 1.1% | 8 | 0.9% |
| 1 standard error | 10 | 1.2% | 4 | 0.9% |
| 2 standard errors | 17 | 1.5% | 2 | 0.9% |

Two designs were not built. A restart after a bad progressive loss has one guess at the rate, and doubles the bill. Scaling the final logits
needs a slope on unseen rows, and changes the row checksums of a large table.

**Check:** 120 random jobs that decided nothing, with 1,000 to 100,000 rows, 3 to 300 fields, up to 16 shards and 8 epochs, and often a
weak signal or none. The loss is the expected one on new rows (measured). None failed, and none lost more than 0.4%.

| | Over 0.5% above a constant | Over 1% | Over 5% | Worst |
| --- | --- | --- | --- | --- |
| 104 jobs with default epochs, before | 30 | 8 | 0 | 1.8% |
| The same, now | 6 | 0 | 0 | 0.8% |
| 16 jobs that set 2 to 8 epochs, before and now | 15 | 14 | 8 | 35% |

The 1,000 fields above now give 1.001 to 1.002 times a constant's loss. With 40,000 rows and a weaker signal they give 1.011 for 1.050, and with 100,000 rows 1.012.
Criteo, iPinYou, Frappe and MovieLens-1M keep their digests with `fm` and `deepfm`, and so do ten subsets of 1,000 to 100,000 rows with `fm`.

**Cost:** An input of 1,000 to 20,000 rows runs one trial at submission, and up to six if it is worse than a constant.

**Status:** open where no trial decides: in a warm start, with under 1,000 rows, with counts, and if the sample has under an eighth of the rows,
where the linear rate is at most halved. It is also open for several epochs.

**Test:** `test_noise_fields_do_not_give_a_model_worse_than_a_constant` and the tests after it in `tests/models/test_default_quality.py`, of which
those of a warm start, of 900 rows, of several epochs and of a large input are expected to fail, and `tests/models/families/pytorch/test_many_fields.py`.
