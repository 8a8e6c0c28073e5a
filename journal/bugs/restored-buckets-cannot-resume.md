# A restore in parts changed the ETags of the inputs

**Found by:** a model that tested the operator's commands independently.

**Symptom:** After a managed transfer on MinIO, `resume` stalled with "the file changed during the run".

**Cause:** S3's ETag depends on the part size of the transfer.

**Fix:** The digest of
[restored-emulator-directory-cannot-resume](restored-emulator-directory-cannot-resume.md).

**Test:** `tests/service/test_copied_store.py::test_stalled_run_resumes_in_a_copy`
