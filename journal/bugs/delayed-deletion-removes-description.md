# Delayed requests of an export remove a newer `model.json`

**Found by:** a model that tested the fixes after release 785eb06d, which has the bug too.

**Symptom:** The first attempts of an export's deletion and write of `model.json` reached the store after a second export had
ended. The file was absent after the deletion, and described the first model after the write. The tensor file stayed the second's.

**Cause:** `ExportUpload.replace_export` deletes `model.json` unconditionally, after which a delayed create-only write succeeds.

**Status:** open, and no fix was attempted. The deletion needs a condition on the ETag, which `Store.delete` lacks. Another export
restores the file.

**Test:** `tests/service/test_overlapping_exports.py::test_delayed_deletion_of_an_earlier_export_keeps_the_description`, an
expected failure for the deletion.
