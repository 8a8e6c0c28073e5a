# A new, empty bucket was taken for a copy of the logs

**Found by:** a model that tested release 785eb06d.

**Symptom:** After the second bucket of the store was replaced, `resume` of an earlier run looked for its logs in the
new bucket.

**Cause:** The check listed a log's full key. S3Store lists `KEY/`, which is empty in both buckets, but the in-memory
store of the test matched any prefix.

**Fix:** A log is looked up with HEAD. The in-memory store asserts that a prefix is empty or ends in `/`, as the
interface says.

**Test:** `tests/protocol/test_relocation.py`, which the old check fails with that store.
