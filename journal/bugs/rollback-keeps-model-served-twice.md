# A rollback did not undo a model that was served twice

**Found by:** a model that tested release 785eb06d.

**Symptom:** After `registry promote` of two earlier runs, the second rollback served the model that the first had undone.

**Cause:** The lineage skipped only the entries after the restored number, and not that run's first entry.

**Fix:** It also skips the older entries of each run that a skipped entry has promoted.

**Test:** `tests/nightly/test_registry_history.py::test_rollback_undoes_each_entry_of_a_model_that_was_served_twice`
