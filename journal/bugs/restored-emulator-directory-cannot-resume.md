# A restored emulator directory could not resume a run

**Found by:** a model that tested upgrades, backups and restores independently.

**Symptom:** After `cp -a` and a restore, each `resume` stalled with "the file changed during the run".

**Cause:** The emulator's ETag contained the inode number, and a run knew the copies of its local files only
by their ETags.

**Fix:** The spec has a digest of each uploaded file. A reader that meets another ETag hashes the object once,
and stores a marker for that ETag. This costs a second read of each local file at submission. The emulator's
ETag is the modification time and the size, and `If-Match` ignores the inode prefix of a stored one. An ETag
from the content was rejected, because a listing would have to read every linked log. A log that a job names
by an `s3://` URL is still identified by its ETag alone: no process reads all of its bytes, so a rewritten log
and a replaced one look the same. S3 derives the ETag from the content.

**Test:** `tests/service/test_copied_store.py::test_stalled_run_resumes_in_a_copy`,
`test_changed_input_is_detected_in_a_copy` and `test_restored_emulator_directory_keeps_its_etags`
