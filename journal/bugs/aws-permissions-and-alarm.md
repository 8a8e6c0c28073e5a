# Three mismatches with AWS

**Found by:** a model that tested release 785eb06d.

**Symptom:** The role could not write scores to a bucket with SSE-KMS, and the watchdog's alarm would fire later than
documented. Both were found by reading, and neither was run on AWS. On MinIO, the documented rights of users did not
suffice for an export to `s3://`.

**Cause:** A write with SSE-KMS needs `kms:GenerateDataKey`. CloudWatch evaluates a period without data by the periods
before it. An export deletes its markers and replaced files.

**Fix:** With `--scores`, the role may generate data keys with each `--kms-key`. The alarm fills missing data with 0,
and the guide lists the rights of an export.

**Test:** `tests/platforms/aws/test_template.py`.
