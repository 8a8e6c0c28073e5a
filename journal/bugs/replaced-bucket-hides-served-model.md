# Replacing a bucket hid the earlier runs

**Found by:** a model that tested the fixes of the store and the registry independently.

**Symptom:** After `store.buckets` changed from `[a, b, c]` to `[a, d, e]`, the served model counted as
damaged. With `[a, d]`, `list` failed.

**Cause:** The [fix for copies](prune-of-copy-deletes-original.md) took any list that was neither a subset nor
a superset for a copy.

**Fix:** Only another name of the first bucket makes a copy. A run for which a copy has too few buckets is
listed as damaged, with that reason.

**Test:** `tests/service/test_copied_store.py::test_store_that_replaces_a_later_bucket_keeps_its_runs`
