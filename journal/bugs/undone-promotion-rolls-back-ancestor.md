# Undoing a manual promotion rolled back the ancestor that it had served

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** After nights A and B, `registry promote` of A and a rollback, the gate refused every run that continued from A.

**Cause:** The lineage hid all entries of a run that had one after the restored number.

**Fix:** It hides only those after the first entry of the restored model.

**Test:** `test_rollback_of_a_manual_promotion_keeps_the_models_before_the_restored_one` in
`tests/nightly/test_registry_history.py`.
