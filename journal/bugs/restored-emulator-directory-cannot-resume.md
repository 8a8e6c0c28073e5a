# A restored emulator directory could not resume a run

**Found by:** a model that tested upgrades, backups and restores independently.

**Symptom:** After `cp -a` and a restore, each `resume` stalled with "the file changed during the run".

**Cause:** The emulator's ETag contains the inode number, and a run knew the copies of its local files only by
their ETags.

**Fix:** The spec has a digest of each uploaded file. A reader that meets another ETag hashes the object once,
and stores a marker for that ETag. This costs a second read of each local file at submission. The emulator's
`If-Match` also ignores the inode number. Removing it from the ETag was tried first, and failed: a run then
could not resume on the emulator of an earlier release. An ETag from the content was rejected, because a
listing would have to read every linked log. A log that a job names by an `s3://` URL has
[its own fix](repair-lacks-frames-and-rewritten-logs.md).

**Test:** `tests/service/test_copied_store.py::test_stalled_run_resumes_in_a_copy`,
`test_changed_input_is_detected_in_a_copy` and `test_restored_emulator_directory_accepts_its_earlier_etags`
