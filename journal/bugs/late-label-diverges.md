# `deepfm` diverged on shards if a label started late

**Found by:** a model that tested release 785eb06d.

**Symptom:** With a label that is 0 in the first half or more of the logs, 21 of 24 jobs on 8 or 32 shards failed as diverged. They had a pilot round, as
larger inputs of that release do.

**Cause:** RMSProp normalizes the vanishing gradient of one class, and so drives the logits below -12. The first positive rows have
large errors but no curvature there, so the owner sums the corrections of all shards.

**Fix:** Once 20 positive rows are overdue and a head has seen none, its negative rows have a quarter of its positive rate as their
target. Other runs keep their bits. The share of the possible gain, with the best intercept (simulated, three seeds):

| Before the first positive row | Starts at 50%, 32 shards | At 85%, 8 shards | At 85%, 32 shards |
| --- | --- | --- | --- |
| (One shard) | 0.78 to 0.82 | 0.63 to 0.74 | The same |
| As before | -23 to -2 | -10 to -1 | -0.3 to 0.61 |
| No pilot round | 0.72 to 0.79 | 0.38 to 0.51 | -20 to -12 |
| No dense steps | 0.68 | 0.45 to 0.50 | -11 to -1 |
| No steps at all | 0.76 to 0.81 | 0.58 to 0.68 | 0.47 to 0.61 |
| A target of 5% of the rate | 0.77 to 0.80 | -1.8 to 0.51 | 0.32 to 0.54 |
| **A target of 25%** | 0.77 to 0.81 | 0.34 to 0.62 | 0.55 to 0.59 |

Taking no steps is better here, but would silently ignore a first period whose ids really have no clicks.

The runs that then succeeded had a calibration of 0.09 to 0.6, as those of one shard always had, because the intercept was fitted to
all rows. If the first half of the rows or more has no positive one, it is now fitted to the others, for every model type. That gave
0.93 to 1.13 (measured on 200,000 rows, four seeds).

The holdout of `data.holdout_fraction` still has its share of the unlabeled rows, so its calibration is far above 1, and the gate refuses
the model. Release 785eb06d promoted it with predictions that were 60% too low. `data.train_range` excludes those rows.

**Status:** open for a start at 70% or later on many small shards. Such a run still fails as diverged: 12 of 12 on 32 shards, and 3 of 12
on 8. The few remaining rounds overshoot a step of the rate by a factor of 13 or more.

**Test:** `test_deepfm_learns_a_label_that_starts_late` in `tests/models/test_merge_stability.py`. `test_second_label_that_starts_in_the_last_tenth_does_not_diverge`
and `test_holdout_fraction_of_a_label_that_starts_late_is_calibrated` are expected to fail.
