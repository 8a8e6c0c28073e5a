# A copy that kept its first bucket's name still used the old buckets

**Found by:** a model that tested the fixes of restores and repairs independently.

**Symptom:** Credentials for `store.buckets` alone got 403 for an old bucket. A repair in the copy wrote slices to an
old bucket, and the model was lost when that bucket was deleted.

**Cause:** A new bucket without objects of the run counted as a [replacement](replaced-bucket-hides-served-model.md)
for as long as the old one existed. A run with few slices has no objects in most buckets.

**Fix:** A run uses a bucket outside `store.buckets` only if that bucket shows objects or a log of the run, and the new
one does not. An old bucket that denies the listing counts like a deleted one. The cost: if a bucket was replaced without
a copy and access to it is denied, its slices are reported as missing instead of as denied.

One decision for all buckets of a run was not built, because it has no evidence if all slices are in the first bucket.

**Test:** `tests/protocol/test_relocation.py`
