# `resume --output` exported a model that was rolled back

**Found by:** a model that tested the registry

**Symptom:** After `registry rollback`, `resume RUN --output DIR` of the undone run replaced the export in `DIR`, which a server may follow.

**Cause:** The export depended only on the run's verdict, which a rollback does not change.

**Fix:** `find_export_refusal` also reads the registry's lineage, and the command notes that `DIR` is unchanged. That costs a few listings and reads
for each export with a registry. A model that was only superseded is still written, and a rollback during the export does not stop it.

**Test:** `test_resume_exports_no_model_that_a_rollback_has_undone` in `tests/service/test_outputs.py`.
