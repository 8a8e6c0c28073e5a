# `holdout_fraction` separated the classes of a group of counts

**Found by:** a model that followed the guides as a new user. Release 785eb06d has the bug too.

**Symptom:** On the result of `GROUP BY ad, site, clicked`, the run reported an AUC of 0.31 where new impressions gave 0.65, and lost half of its gain.

**Cause:** Rows with equal features and both labels counted as independent, so the hash included the preceding rows. All clicks of a group were
then held out while its other impressions trained, or the reverse.

**Fix:** With `weight_kind = "count"`, the hash has only the features, unless a combination has 32 rows on average. A threshold of 8 rows still
gave 0.43 on five days, since sorted days repeat the same preceding rows.

**Not built:** Dividing each row's count binomially would be the exact split of the impressions. It would put one row on both sides, which
the set-aside rows, the gate's comparison and the chain's record all exclude.

**Cost:** A held-out combination is never trained. With a single feature, a tenth of its values thus have no weight, and the holdout shows only
such values. That job needs a separate holdout, such as the last day.

**Open:** With `data.row_id`, the id still decides each row's side, so the classes are separated. No fix was tried: a hash of the features
would end the promise that such a row stays on its side after a change of the features, on which chains rely. The test has an expected failure.

**Test:** `tests/data/holdout/test_grouped_counts.py`.
