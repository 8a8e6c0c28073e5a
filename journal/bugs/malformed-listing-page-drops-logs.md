# A malformed page ended a listing, which dropped logs

**Found by:** a model that tested the core independently.

**Symptom:** A proxy answered page 2 of a listing with status 200 and an `<Error>` or HTML body, or removed the token of
page 1. The run succeeded with 20,000 of 30,000 rows. The same response made `prune --all` unlist an intact run, and in a
test, delete its inputs.

**Cause:** obstore checks neither the root element nor `IsTruncated`, so any XML is an empty last page. It exposes no raw
page, and a second listing meets the same fault.

**Fix:** A listing of input is repeated from its second last key. The response must contain the last key, and the listing
continues if it has more. That costs one request per listed directory. `prune --all` confirms with a HEAD that a run has no
spec or control record before it deletes its marker or its inputs.

An empty listing of input is repeated with boto3, whose response shows whether the page is a listing. That costs the client
one request per empty directory and the import of boto3. That client now works where obstore does: it trusts the system's certificate
file, and with explicit credentials it reads no profile. If it still cannot connect, as with only `SSL_CERT_DIR` or `ALL_PROXY`,
the listing fails, and `AWS_CA_BUNDLE` or `HTTPS_PROXY` helps. The first fallback listed the parent directory, whose page could be
malformed too. Walking up to the bucket's root would have refused an empty bucket. A second fallback, which sent a signed request
with `urllib`, worked but was a third HTTP client.

A registry confirms its last number with a GET of both copies of the next entry, and continues while one exists. That costs
two requests per lookup. A read-only caller accepts a 403 for them, which S3 can return for an absent key.

**Rejected:** Sending every listing with botocore's signer and HTTP session, and validating its XML, detected every
malformed page. It needed its own selection of certificates and proxies, could not be tested on AWS, and added 0.12 s to
each cold start on a loaded machine.

The listings of runs and schedules that a command reports are confirmed like those of input.

**Status:** fixed. Workers and the watchdog do not confirm their listings, since they repeat them and must not import boto3.
Fetching a presigned listing with
obstore's HTTP store was not built, since that store needs a `Content-Length`, which a listing need not have.

**Test:** `tests/storage/test_listing_pages.py`, and `test_prune_keeps_a_run_whose_records_are_unlisted` in `tests/service/submission/test_uploads.py`.
