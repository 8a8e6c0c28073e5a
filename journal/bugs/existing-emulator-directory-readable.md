# `scatterfit emulator` stored readable objects in an existing directory

**Found by:** a model that tested release 785eb06d.

**Symptom:** After `mkdir data`, every user could read the logs and models under it.

**Cause:** Only a directory that the emulator had created was private.

**Fix:** `store/` and `functions/` are private in any directory, whose own mode stays as its owner has set it.

**Test:** `tests/emulator/test_permissions.py`.
