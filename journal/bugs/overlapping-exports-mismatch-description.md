# Two overlapping exports left a `model.json` of the other model

**Found by:** a model that tested release 785eb06d.

**Symptom:** The store throttled the first export's `model.json` until a second export had ended. In a directory, 1 of
1,310 pairs of simultaneous exports did the same.

**Cause:** At a URL, both objects were written unconditionally. A directory was locked only if it had table files.

**Fix:** A directory is always locked, so an export also deletes the temporary files of a killed one. At a URL,
`model.json` is a create-only copy of the description in the stored tensor file, repeated until both agree.

**Test:** `tests/service/test_overlapping_exports.py`.
