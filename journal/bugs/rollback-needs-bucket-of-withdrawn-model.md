# A rollback needed a bucket that only the withdrawn model used

**Found by:** a model that tested the restoration of recent models before each entry.

**Symptom:** After a third bucket was deleted, `registry rollback` failed, although its target was intact in the other two.

**Cause:** `restore_recent_models` passed on the `StoreError` of any recent model.

**Fix:** A rollback verifies its target, and only notes a store error of another model. A promotion does so for a model
whose bucket no longer exists or has left `store.buckets`.

**Test:** `tests/nightly/test_lost_buckets.py::test_removed_bucket_of_a_withdrawn_model_blocks_no_entry`
