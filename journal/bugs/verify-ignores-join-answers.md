# `verify` never read the answers of the label join

**Found by:** a model that tested release 785eb06d.

**Symptom:** With every answer deleted, `verify` printed "valid".

**Cause:** It checked only rounds that have slices, and the answers belong to version 0.

**Fix:** `verify` and the repair of a run that has succeeded read every answer.

**Test:** `tests/service/maintenance/test_every_object.py`, which damages each key that a listing returns.
