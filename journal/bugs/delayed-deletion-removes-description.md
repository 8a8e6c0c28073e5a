# Delayed requests of an export remove a newer `model.json`

**Found by:** a model that tested the fixes after release 785eb06d, which has the bug too.

**Symptom:** The first attempts of an export's deletion and write of `model.json` reached the store after a second export had
ended. The file was absent after the deletion, and described the first model after the write. The tensor file stayed the second's.

**Cause:** `ExportUpload.replace_export` deletes `model.json` unconditionally, after which a delayed create-only write succeeds.

**Fix:** `model.json` is never deleted at a URL. Like the tensor file, it is replaced by a multipart upload, which can be completed
only once, and during the commit it has only a null format version. A conditional deletion was rejected, because not every store has
it, and an ETag repeats with the same content.

The deletion of table files had the same fault, and could destroy a later export of their model. If one of its attempts got no
answer, its marker now stays.

**Cost:** Up to four more requests for each export (from the code). After an unanswered deletion, exporting that earlier model again
fails for a day, or until the marker that the message names is deleted.

**Test:** The two tests of a `delayed_deletion` in `tests/service/test_overlapping_exports.py`, and
`test_late_request_of_an_export_does_not_replace_a_later_export`, which now repeats every write on the emulator and MinIO.
