# A copy in other buckets served no model

**Found by:** a model that tested upgrades, backups and restores independently.

**Symptom:** `verify` on an incomplete copy checked the original and passed. Without the original, every
command failed with NoSuchBucket.

**Cause:** That of [prune-of-copy-deletes-original](prune-of-copy-deletes-original.md).

**Fix:** The same renaming in `protocol/relocation.py`. Opening a run of a copy decodes its input listing once
more.

**Test:** `tests/service/test_copied_store.py::test_copy_in_other_buckets_serves_and_trains_the_next_night`,
also on a store of 64e03f7
