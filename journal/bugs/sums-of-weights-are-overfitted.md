# Aggregated sums of unequal weights were overfitted

**Found by:** a model that compared weighted jobs with 64e03f7 on new seeds.

**Symptom:** Rows with weights of 1, 10 and 100 were grouped by their features and label. The log loss was 0.004 above
that of 64e03f7, and up to 0.06 with a user identifier.

**Cause:** Aggregated rows get up to 32 epochs, as if each unit of weight were an independent impression. A sum of
sampling weights is much noisier than a count of the same size.

**Fix:** The dispersion around a model of main effects bounds that noise. If it allows at most half of the epochs, a
trial on unseen combinations compares both counts. Neither is enough alone: an interaction raises the dispersion too,
and with Zipf-distributed counts a trial's gain is only about one standard error. The table has the log loss above that
of the true probabilities, for 200,000 impressions (measured, one seed each).

| Values per field | Weights | Interaction | 64e03f7 | Before | Now |
| --- | --- | --- | --- | --- | --- |
| 6,000, 2 and 2 | 1, 10 or 100 | None | 0.0100 | 0.0282 | 0.0096 |
| 12 | 1, rarely 10 or 100 | None | 0.0017 | 0.0054 | 0.0009 |
| 12 | 1, 10 or 100 | Random | 0.0102 | 0.0088 | 0.0092 |
| 12 | 1 | Rank 2 | 0.0164 | 0.0003 | 0.0003 |
| Zipf | 1 | Rank 2 | 0.0301 | 0.0162 | 0.0162 |

None of 132 such jobs is more than 0.0003 above 64e03f7. A first version took the reduced count from the mean
dispersion, and stayed 0.005 above it if 1% of the rows had the weight 100. The cost is the time of two trials, and up to
0.0006 of the log loss where they choose too few epochs in those jobs, and
[more in others](sums-by-identifier-are-overfitted.md).

**Test:** `test_sums_of_unequal_weights_are_not_overfitted` and
`test_dispersion_from_an_interaction_keeps_the_epochs_of_counts` in `tests/service/preparation/test_repeated_features.py`.
