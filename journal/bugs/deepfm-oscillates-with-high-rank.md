# `deepfm` oscillated with a high rank

**Found by:** a model that tested release 785eb06d.

**Symptom:** Rank 32 on 16 shards retained 72% of one shard's gain, and rank 64 on 32 shards diverged.

**Cause:** The factors' accumulator is the mean over their columns, and their collinearity was chosen for rank 7.

**Fix:** The [collinearity](../merge-stability.md) grows with the rank.

**Test:** `tests/models/test_merge_stability.py`.
