# Other valid credentials cannot cancel a live run

**Found by:** a model that tested the operator's tools independently.

**Symptom:** While a run was live on an external store, `status` and `cancel` with a renewed session
failed with "serves another store".

**Cause:** Every command attached to the function emulator, whose workers use one access key.

**Fix:** Only `train`, `resume` and `registry promote`, which may invoke functions, need that key.
The other commands read the emulator's report with the key that its control socket gives to the
directory's owner.

**Test:** `tests/platforms/test_external_store.py::test_other_credentials_cancel_a_live_run`.

For the open case, `test_other_credentials_resume_a_live_run` in `tests/platforms/test_external_store.py` is
expected to fail.
