# `keep_count` expired models that the role could not delete

**Found by:** a model that tested release 785eb06d.

**Symptom:** Runs vanished from `list`, and a rollback to an intact model was refused for good.

**Cause:** The expiry marker and the deletion of the index preceded the first denied request.

**Fix:** Retention first deletes an absent key under `models/` in each bucket, and stops if that is denied.

**Test:** `tests/nightly/test_registry_history.py::test_retention_changes_nothing_if_it_may_not_delete_models`
