# A copy whose first bucket keeps its name must keep all names

**Found by:** a model that fixed a related bug.

**Symptom:** With only the second bucket renamed, `verify` reports a complete run as damaged.

**Cause:** The name of the first bucket identifies a store, so the run uses the other buckets that its spec
names.

**Fix:** A new name may be a copy, or a [new bucket](replaced-bucket-hides-served-model.md) that earlier runs do not
use, and the names cannot tell. The objects can: it is a copy
[unless only the original bucket](renamed-copy-depends-on-old-buckets.md) has objects of the run.
That takes up to four listings per renamed bucket whenever such a run is opened, and none for other runs.

**Test:** `test_store_with_only_its_second_bucket_renamed_is_valid` and
`test_copy_of_a_later_bucket_is_pruned_instead_of_its_original` in `tests/service/test_copied_store.py`.
