# Weighted soft labels count as aggregated rows

**Found by:** a model that tested the fixes independently.

**Symptom:** Soft labels on rows with integer weights got 32 epochs, and a log loss of 0.573 instead of
0.470.

**Cause:** The pairs had many distinct sums, like counts.

**Fix:** They must also have many distinct ratios. Soft labels with both remain indistinguishable from
counts, but [the epochs were later undone](aggregated-rows-learn-less.md).

**Test:** `test_soft_labels_are_not_taken_for_counts` in
`tests/service/submission/test_repeated_features.py`
