# Soft labels were taken for aggregated rows

**Found by:** a model that tested recent fixes independently.

**Symptom:** The Criteo sample with each row as a positive of weight p and a negative of weight 1 - p got 32
epochs, and a log loss of 0.539 instead of 0.467.

**Cause:** Any weights on pairs of rows with equal features counted as counts.

**Fix:** Counts must be whole multiples of the smallest weight, which keeps the scale of weights irrelevant, and
the pairs must have at least 8 different totals. [Any integers](counts-above-one-get-one-epoch.md) are
accepted too. [The epochs were later undone](aggregated-rows-learn-less.md).

**Test:**
`tests/service/submission/test_repeated_features.py::test_soft_labels_are_not_taken_for_counts`.
