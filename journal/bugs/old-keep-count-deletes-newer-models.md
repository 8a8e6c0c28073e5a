# An obsolete `keep_count` deleted newer models

**Found by:** a model that tested release 785eb06d.

**Symptom:** After a rollback to a model that had been trained with `keep_count = 2`, `resume` of its run deleted three
models of later jobs without that key.

**Cause:** Retention obeyed whichever run was served.

**Fix:** It obeys a served run only if no promoted run was submitted later.

**Test:** `tests/nightly/test_registry_history.py::test_keep_count_of_an_older_run_deletes_no_newer_model`
