# Aggregated sums of unequal weights were overfitted

**Found by:** a model that compared weighted jobs with 64e03f7 on new seeds.

**Symptom:** Rows with weights of 1, 10 and 100 were grouped by their features and label. The log loss was 0.004 above
that of 64e03f7, and up to 0.06 with a user identifier.

**Cause:** Aggregated rows got up to 32 epochs, as if each unit of weight were an independent impression. A sum of
sampling weights is much noisier than a count of the same size.

**Fix:** [The further epochs of aggregated rows were undone](aggregated-rows-learn-less.md). Reducing them by the dispersion
around a model of main effects had [missed other sums](sums-by-identifier-are-overfitted.md).

**Test:** `test_sums_of_unequal_weights_are_not_overfitted` in `tests/service/submission/test_repeated_features.py`.
