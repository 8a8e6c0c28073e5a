# A paused rollback served a model that retention had deleted

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `registry rollback` was paused during three promotions, and then exited with 0. The served model could not be
exported.

**Cause:** A pin lasts for two entries, but the search for a free number had no bound.

**Fix:** Before it tries a number beyond its pin, the command pins and verifies the model again, and fails if that has expired.
`registry promote` does the same.

**Test:** `test_paused_rollback_serves_no_deleted_model` in `tests/nightly/test_registry_history.py`.
