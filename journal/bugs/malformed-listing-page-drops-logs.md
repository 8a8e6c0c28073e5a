# A malformed page ended a listing, which dropped logs

**Found by:** a model that tested the core independently.

**Symptom:** A proxy answered page 2 of a listing with status 200 and an `<Error>` or HTML body, or removed the token of
page 1. The run succeeded with 20,000 of 30,000 rows. The same response made `prune --all` unlist an intact run.

**Cause:** obstore checks neither the root element nor `IsTruncated`, so any XML is an empty last page. It exposes no raw
page, and a second listing meets the same fault.

**Fix:** `storage/listing.py` sends every listing with botocore's signer and HTTP session. A listing ends only at a
`ListBucketResult` with `IsTruncated` false. Any other body, a key outside the prefix and a repeated token are retried. This
also replaces the second path through boto3 for unusual keys.

It costs each process about 0.12 s of imports on a loaded machine and 4 MB. Listing 4,200 keys on MinIO over TLS took 0.3 s
instead of 0.2 s, with equal results (measured, one run each). Listings trust `SSL_CERT_FILE` or the system's bundle, but not
`SSL_CERT_DIR`.

**Test:** `tests/storage/test_listing_pages.py`
