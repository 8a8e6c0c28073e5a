# A read-only `.scatterfit/` could be neither verified nor exported

**Found by:** a model that tested the operator's tools independently.

**Symptom:** On a backup that is mounted read-only, every command failed with "Read-only file system".

**Cause:** The emulator writes its lock, socket and counters beside the buckets.

**Fix:** If the directory and all its buckets are read-only, a command starts its emulator in a temporary directory with links
to the buckets and a copy of the bill. The store refuses writes with 403. `scatterfit emulator` still needs a writable directory.

**Test:** `test_read_only_directory_is_verified_and_exported_but_refuses_writes` in `tests/emulator/test_host_conditions.py`
