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
one request per empty directory and the import of boto3. If boto3 cannot connect, the empty listing is accepted, since
a store with a private certificate would otherwise be refused.

A registry confirms its last number with a GET of both copies of the next entry, and continues while one exists. That costs
two requests per lookup. A read-only caller accepts a 403 for them, which S3 can return for an absent key.

**Rejected:** Sending every listing with botocore's signer and HTTP session, and validating its XML, detected every
malformed page. It needed its own selection of certificates and proxies, could not be tested on AWS, and added 0.12 s to
each cold start on a loaded machine. boto3's client detects them too, but does not trust the system's certificates.

**Status:** open for listings other than those of input and registries, so runs and schedules can appear absent, and where boto3 cannot connect.
Workers list empty prefixes all the time, and must not import boto3. Also open for a malformed page after an empty one, or
after one with only the last known key.

**Test:** `tests/storage/test_listing_pages.py`, where `test_malformed_first_page_is_not_an_empty_listing` is expected to
fail, and `test_prune_keeps_a_run_whose_records_are_unlisted` in `tests/service/submission/test_uploads.py`.
