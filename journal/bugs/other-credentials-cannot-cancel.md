# Other valid credentials cannot cancel a live run

**Found by:** a model that tested the operator's tools independently.

**Symptom:** While a run was live on an external store, `status` and `cancel` with a renewed session
failed with "serves another store".

**Cause:** Every command attached to the function emulator, whose workers use one access key.

**Fix:** Only `train`, `resume` and `registry promote`, which may invoke functions, need that key.
The other commands read the emulator's report with the key that its control socket gives to the
directory's owner.

If the directory's function emulator runs with another key, those three commands start a second one
in `functions/key-HASH/`. Sharing the first one would give the workers the wrong key.

**Test:** The tests `test_other_credentials_*` in `tests/platforms/test_external_store.py`.
