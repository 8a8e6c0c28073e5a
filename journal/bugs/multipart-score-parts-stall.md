# Multipart uploads of scores stalled after transient faults

**Found by:** a model that tested [the change to multipart uploads](paused-score-worker-adds-part.md). No release had the bug.

**Symptom:** `score` stalled at once after one 503 if the workers had no right to abort uploads, and after one altered bit in a
completion. It failed after 33 s on a store that answers the listing of uploads with 501.

**Cause:** obstore aborts a failed upload, and the error of that abort replaces the original one. `MalformedXML` and `InvalidPart`
counted as permanent, and 501 as transient in boto3 only.

**Fix:** An upload whose abort or completion fails in these ways is repeated while its run owns the output. Status 501 is permanent in
both clients, so that listing gives the same note as a refused one.

**Test:** `test_failed_multipart_upload_is_classified` and `test_status_501_of_boto3_is_permanent` in `tests/storage/test_s3_errors.py`.
