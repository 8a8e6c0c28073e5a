# A holdout excused missing labels in the last days

**Found by:** a model that tested release 785eb06d.

**Symptom:** Logs whose last two days lacked their conversions gave a successful run with a head worse than a constant. Without
the holdout, the run failed.

**Cause:** A final plateau that the holdout lacks counted as temporary, and only the offset was corrected.

**Fix:** A holdout excuses a plateau only if it has at least a fifth of the earlier rate, as a holiday or a
[weekend](low-weekend-with-holdout-is-refused.md) may.

**Test:** `test_holdout_excuses_a_small_fall_but_not_missing_labels` in `tests/models/evaluation/test_constant_comparison.py`.
