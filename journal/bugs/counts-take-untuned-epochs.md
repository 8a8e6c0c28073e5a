# Counts took untuned epochs in large inputs and warm starts

**Found by:** the benchmark of weights.

**Symptom:** With `weight_kind = "count"` and a weak signal, up to 32 epochs made the model worse than a constant.

**Cause:** The trials for counts ran only on a whole, small input, and a warm start inherited no epoch count.

**Fix:** On a larger input, those trials choose the epochs on a sample. A choice below the default also limits the warm starts
of the chain. `dcn` and `torch` are still not tuned, nor is an input that a sample represents too poorly.

**Test:** `test_counts_with_a_weak_signal_are_not_overfitted` and the next test in
`tests/service/submission/test_aggregated_rows.py`.
