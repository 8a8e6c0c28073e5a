# A chain's holdout misses a deleted ancestor, and a filter with another number

**Found by:** a model that fixed a related bug.

**Symptom:** On random labels, a warm start reports an AUC of 0.87 after its base's base was deleted. It reports 0.64 after
its filter changed from `site < 2` to `site < 1` (measured).

**Cause:** The [check](warm-start-evaluates-trained-rows.md) reads the spec of each ancestor, and stops at a missing one. It
also ignored the digits of a filter, so that a window of other dates keeps the split.

**Fix:** The [chain's record](../chain-record.md) outlives its ancestors, and any change of the filter changes a split
that hashes the preceding rows. An earlier fix ignored dates, which was wrong for a file that interleaves its days.

**Test:** `tests/service/submission/test_chain_holdout_leaks.py`.
