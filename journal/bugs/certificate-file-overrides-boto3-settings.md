# The system's certificate file overrides boto3's own settings

**Found by:** a model that tested the [confirmation of empty listings](malformed-listing-page-drops-logs.md).

**Symptom:** On an HTTPS store whose private authority was in `SSL_CERT_DIR` for obstore and in `REQUESTS_CA_BUNDLE` for boto3, `plan`
failed to verify the certificate. It had worked at 785eb06d.

**Cause:** The boto3 client got the system's certificate file, which lacks the authorities of that directory.

**Fix:** With only `SSL_CERT_DIR`, boto3 uses its own settings. A client with explicit credentials still reads no `ca_bundle` of a profile.

**Test:** `test_listing_is_confirmed_under_a_private_certificate_that_the_system_trusts` in `tests/storage/test_listing_pages.py`
