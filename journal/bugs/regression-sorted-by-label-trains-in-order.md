# Rows that a continuous label sorts were trained in that order

**Found by:** a model that tested release 785eb06d.

**Symptom:** A regression on rows that were sorted by price succeeded with an R² of -5.

**Cause:** A real label counted as a sort key, which is found by its runs of equal values. A continuous label has none.

**Fix:** Rows whose label almost only rises, or almost only falls, are shuffled. That test already served for counts.

**Test:** `tests/models/families/pytorch/test_sorted_regression.py`.
