# Retention deleted the only record of an upgraded chain

**Found by:** a model that tested release 785eb06d.

**Symptom:** After a rollback to a model of release a154f47, the next night trained four days again.

**Cause:** Such a model has no stored record, which was derived from the specs of ancestors that `keep_count` had deleted.

**Fix:** Before any deletion, each kept model without a record gets it.

**Test:** `tests/nightly/test_registry_history.py::test_retention_stores_the_record_of_a_kept_model_that_has_none`
