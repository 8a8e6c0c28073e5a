# A rollback right after a promotion made `train` delete its own run

**Found by:** a model that tested release 785eb06d.

**Symptom:** The command exited with a store error, and the model was gone.

**Cause:** The deletion read the registry again after the check that the run was served.

**Fix:** It always spares the calling run.

**Test:** `tests/nightly/test_registry_history.py::test_retention_spares_its_caller_after_a_rollback`
