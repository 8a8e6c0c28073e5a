# `deepfm` oscillated with a list feature

**Found by:** a model that tested release 785eb06d.

**Symptom:** With a list of about 30 ids, 16 shards retained 72% of one shard's gain, and 32 shards diverged.

**Cause:** The merge rule counted a list as one field, but its elements correct one error together.

**Fix:** The [collinearity](../merge-stability.md) counts a row's values.

**Test:** `tests/models/test_merge_stability.py`.
