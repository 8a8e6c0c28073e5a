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

**The holdout** of `data.holdout_fraction` then still had its share of the unlabeled rows, so its calibration was 2.5, and the gate refused
the model. Each shard now sums the held-out rows before its first positive training row separately, and a head whose label starts late leaves those
sums out. The totals of the rounds could not decide this in advance, because strided rounds mix the first two thirds of the input.
The gate's sample still has those rows, and a model found that it then recorded a level change of 2.2 for equal levels. Only the incumbent's calibration had
been extrapolated to the run's metrics. Now both are, which also removes the sample's error from the level change of a large holdout.

**A start at 70% or later** still diverged on many small shards. The merge approximates a Newton step, which raises a logit by the ratio of the
observed to the predicted rate, 13 or more, instead of its logarithm. Two changes that bound it were undone. The target is a quarter of the rate that the
*remaining* rows must have. And on shards, once whole rounds have lacked 20 expected positive rows, a positive row's curvature is at least its squared
error, so a merge raises a logit by about 1 at most. Second labels on 200,000 rows (measured, and the shares are of the possible gain):

| Rule | Runs that failed or were worse than a constant |
| --- | --- |
| As before | 4 of 15 on shards |
| The target alone, at 25% or 100% of that rate | 1 of 15, and 2 of 15 |
| The curvature alone, times 0.4 or 1, in the first round with positive rows | 2 of 15, and 3 of 15 |
| Both, with 0.4 in that round | 0 of 15, but 5 of 32 on other seeds |
| Both, with 0.4 in all later rounds | 3 of 20 on those seeds |
| Both, with 1 in all later rounds | 0 of 20, with shares from 0.14 to 0.90 |

A model that tested the last rule found that jobs which had worked lost up to 40% of their gain on shards (0.941 for 0.910). And a warm start has the rate of its
base, so a night without positive rows tripled the predictions.

The target alone was then checked on 71 jobs of six new seeds, with a start at 70% to 93%, 60,000 or 200,000 rows and up to 32 shards (measured). It took the runs that fail or are worse than a constant from
22 to 11. But two that had beaten a constant failed, and four others lost 0.05 to 0.55 of the possible gain. Five of these six had 32 shards. So it was not adopted.

**A small input** failed as diverged, for any model type, because the final check scored the unlabeled rows too. A head that beats a constant on the rows since its label started now passes
that check and the one of all rounds. Of 10 such failures on two seeds, 4 now succeed, with shares from -0.12 to 0.61. The other 6 have shares below -0.4, and still fail (measured).
A model that tested this found that it excused a diverged model which had memorized those rows, so the holdout must beat a constant too.

**Status:** open in five cases, for which `data.train_range` excludes the unlabeled rows:

- A start at 70% or later on many small shards can fail as diverged.
- So can a small input without a holdout.
- Without `data.time` or `data.shuffle = false`, a frequent label that starts late looks like rows that are grouped by the label, which are interleaved. The model then predicts the rate of all
  rows, or fails as diverged. A source of negative rows that precedes a mixed one gives the same input, and needs that rate.
- A start in the first half is not detected, so the model predicts too low a rate, and the gate can refuse it. Nothing was tried.
- In a mixed order, only the times show the late start, and `data.holdout_fraction` keeps the unlabeled rows.

**Test:** `test_deepfm_learns_a_label_that_starts_late` and the tests after it in `tests/models/test_merge_stability.py`, of which one for each open case is
expected to fail, and `tests/service/test_comparison_levels.py`.
