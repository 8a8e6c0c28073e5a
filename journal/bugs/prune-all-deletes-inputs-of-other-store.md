# `prune --all` deleted another store's uploads

**Found by:** a model that tested the operator's commands independently.

**Symptom:** With a platform file that listed only a run's second bucket, its uploads there were deleted.

**Cause:** Uploads without a spec in the listed buckets counted as a killed submission.

**Fix:** A submission marks each bucket with its index, for one PUT per bucket. `prune` skips uploads whose
indices differ from its own. Bucket names were rejected as markers, because a copy of the store has other
names.

**Test:** `tests/service/maintenance/test_pruning.py::test_uploads_of_a_store_that_shares_a_bucket_are_kept`
