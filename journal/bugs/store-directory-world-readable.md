# `.scatterfit/` is readable by all users

**Found by:** a model that tested the emulator and its machines independently.

**Symptom:** After a first job on an external store, the directory had mode 0755 and no `.gitignore`.

**Cause:** Only the last component of `.scatterfit/functions` was created as private.

**Fix:** The local platform makes `.scatterfit/` itself private first. It also corrects an existing one
that has no `.gitignore`. An existing directory that the user passes to `scatterfit emulator` keeps its
mode.

**Test:** `tests/platforms/test_local_environment.py`
