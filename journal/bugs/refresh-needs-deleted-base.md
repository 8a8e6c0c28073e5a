# A second run of a date needs the deleted base of the first

**Found by:** a model that tested the chain fixes after release 785eb06d. That release did not have the bug.

**Symptom:** A second run of a date on other rows was refused, because the base of the first run had been deleted.

**Cause:** `list_bases` opened each ancestor of the date before a base was chosen.

**Fix:** The list ends before an ancestor that does not open. The job is refused only if it would continue from that ancestor,
with an error that names `registry.keep_count` and the remedy. 785eb06d said only that the bucket has no such run.

**Test:** `test_second_run_of_a_date_needs_a_deleted_base_only_to_replace_the_first` in `tests/nightly/test_deleted_bases.py`.
