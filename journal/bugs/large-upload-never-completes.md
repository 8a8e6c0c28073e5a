# A large local file is never uploaded to the emulator

**Found by:** a model that tested machine faults independently.

**Symptom:** `train` failed with a read timeout if the store's disk needed over 60 s to copy the
file.

**Cause:** CompleteMultipartUpload sent nothing until it had copied and synced all parts. Each
timeout of the client discarded the copy.

**Fix:** The server sends `100 Continue` every second until it is done. S3 sends spaces in a 200
response instead, which would turn each later error into a 200. A longer timeout in our client would
not help users of boto3.

**Test:**
`tests/emulator/test_host_conditions.py::test_slow_completion_of_an_upload_outlasts_the_read_timeout`.
