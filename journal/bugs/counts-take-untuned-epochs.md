# Counts took untuned epochs in large inputs and warm starts

**Found by:** the benchmark of weights.

**Symptom:** With `weight_kind = "count"` and a weak signal, up to 32 epochs made the model worse than a constant.

**Cause:** The trials for counts ran only on a whole, small input, and a warm start inherited no epoch count.

**Fix:** On a larger input, those trials choose the epochs on a sample. A choice below the default also limits the warm starts
of the chain. With several labels, a large input and a warm start then still gave every head the epochs of the strongest. Each
head now keeps its own.

`dcn` and `torch` are not tuned, nor is an input that a sample represents too poorly. Their default of up to 8 epochs did not
overfit the weak signal of the tests: both had a normalized entropy of 1.0000, as with one epoch. On the grid they need those epochs,
with 95% and 98% of the possible gain against 47% and 51% (measured, one run each).

**Test:** `test_counts_with_a_weak_signal_are_not_overfitted` and the next two tests in
`tests/service/submission/test_aggregated_rows.py`.
