# `resume` exited with 0 and left an earlier version damaged

**Found by:** a model that tested release 785eb06d.

**Symptom:** After one object of version 3 of 6 was deleted, `verify` and `iterate_versions` failed before and after
`resume`.

**Cause:** The repair checked only the final version.

**Fix:** A user's `resume` of a run that has succeeded checks every version that is not pruned, and so reads as much as
`verify`. The gate still checks only what it needs. If the repair is impossible, the registry's copies are restored
before the error, and `prune` removes the version.

**Test:** `tests/service/maintenance/test_every_object.py`.
