# An undone rollback hid a model's ancestor from the gate

**Found by:** a model that tested concurrent runs. Release 785eb06d has the bug too.

**Symptom:** A run started during a rollback, which `rollback --number` then undid. It was promoted without the rows of the restored model's ancestor.

**Cause:** The check of concurrent runs took every entry up to the submission's last number for one that the submission had seen.

**Fix:** An entry counts as seen only if it was in the lineage of that number.

**Test:** `test_run_that_started_during_an_undone_rollback_needs_the_rows_of_all_restored_models` in `tests/nightly/test_overlapping_runs.py`.
