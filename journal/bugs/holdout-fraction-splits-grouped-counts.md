# `holdout_fraction` separated the classes of a group of counts

**Found by:** a model that followed the guides as a new user. Release 785eb06d has the bug too.

**Symptom:** On the result of `GROUP BY ad, site, clicked`, the run reported an AUC of 0.31 where new impressions gave 0.65, and lost half of its gain.

**Cause:** Rows with equal features and both labels counted as independent, so the hash included the preceding rows. All clicks of a group were
then held out while its other impressions trained, or the reverse.

**Fix:** With `weight_kind = "count"`, the hash has only the features. Keeping the preceding rows for combinations of 8 rows or more still
gave 0.43 on five days, and a threshold of 32 rows failed on 20 days of large counts, since sorted days repeat the same preceding rows.

**Not built:** Dividing each row's count binomially would be the exact split of the impressions. It would put one row on both sides, which
the set-aside rows, the gate's comparison and the chain's record all exclude.

**With `data.row_id`:** The id decides each row's side, and must still do so after any change of the features. Two ids cannot then share a side, so no
right split exists, and the job is refused if its rows are grouped by the label. Independent rows with equal features differ in their class at most as often as
any two rows from groups of their size. The *separation* is the relative excess above that, and counts from five standard deviations. The limits, a separation of 0.1
and a count of 3 in the row of a mean impression, follow from these runs without the refusal (measured on generated rows):

| Rows of each class in a group | Mean count | Separation | Reported AUC | On new impressions | Now |
| --- | --- | --- | --- | --- | --- |
| 1 | 250 | 1 | 0.257 | 0.600 | Refused |
| 1, with a long tail of ads | 2.4 | 1 | 0.532 | 0.600 | Refused |
| 3 | 84 | 0.20 | 0.608 | 0.641 | Refused |
| 5 | 51 | 0.11 | 0.623 | 0.642 | Refused |
| 12 | 23 | 0.05 | 0.637 | 0.642 | Accepted |
| 1 | 1.8 | 1 | 0.626 | 0.630 | Accepted |

**With a single categorical feature,** every held-out group is a whole value, so grouped rows are refused. Independent rows with counts are divided like rows without them.

**Open:** A warm start whose base hashes the ids keeps that hash, so that an existing chain continues. A held-out combination is never trained, which leaves
values without a weight if one feature determines all others. Only the binomial split would fix that. Both have an expected failure. The sample of a very large
input in random order may have too few pairs for a refusal.

**Test:** `tests/data/holdout/test_grouped_counts.py`.
