# An export waited for its caller's lock

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `flock model scatterfit export RUN model` never ended.

**Cause:** Every export locked the directory itself.

**Fix:** It locks the file `.export.lock`, which it deletes at the end.

**Test:** `test_export_does_not_wait_for_the_callers_lock_on_its_directory` in
`tests/service/test_overlapping_exports.py`.
