# A lost rollback entry let an undone model return

**Found by:** a model that tested the nightly chain independently.

**Symptom:** With both copies of a rollback's entry corrupt, the gate promoted a run that continued from the
undone model.

**Cause:** The lineage assumed that a damaged entry was no rollback.

**Fix:** The markers of [deleted-last-entry-serves-older-model](deleted-last-entry-serves-older-model.md) keep
what each entry restored, and its run.

**Test:** `tests/nightly/test_transient_errors.py::test_undone_model_stays_undone_after_an_entry_is_lost`
