# An AWS setting that only boto3 reads stops `plan`

**Found by:** a model that tested listings independently.

**Symptom:** With an unknown `AWS_PROFILE`, `plan` on an `s3://` directory ends with a traceback. 64e03f7 succeeds.

**Cause:** boto3 confirms empty listings, such as the probes for tables, and creating its client can fail.

**Fix:** That counts like a failed connection, so the listing stays unconfirmed.

**Test:** `test_empty_listing_is_accepted_if_boto3_rejects_a_setting`
