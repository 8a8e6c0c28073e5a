# A copy whose first bucket keeps its name must keep all names

**Found by:** a model that fixed a related bug.

**Symptom:** With only the second bucket renamed, `verify` reports a complete run as damaged.

**Cause:** The name of the first bucket identifies a store, so the run uses the other buckets that its spec
names.

**Status:** open. No fix was tried. Rename all buckets or none.

**Test:** `tests/service/test_copied_store.py::test_store_with_only_its_second_bucket_renamed_is_valid`,
expected to fail.
