# A half-closed connection to MinIO raised a permanent `StoreError`

**Found by:** the [audit](../promise-audit.md) on MinIO with random faults, which saw one `StoreError` in a run with
the right result. It recorded no message, so it is not proven that its error had the cause below.

**Symptom:** Behind a proxy that half-closes 5% of the requests, 4 of 6 runs stalled and 2 raised `StoreError`.

**Cause:** If a proxy closes only its sending side, MinIO answers 499 `ClientDisconnected`. If that cuts the
headers short, it answers 400 without an S3 code. Both counted as permanent. Of 3,600 requests of all kinds under
resets, closes and half-closes in both directions, no other failure was misclassified.

**Fix:** Both responses are retried. With half-closes after the headers, 3 of 3 runs had the reference digest, and
with half-closes at a random byte, 2 of 3 (measured).

That third run had a HEAD whose headers were cut short. Its 400 has no body, and neither has that of an expired token, so
a GET of one byte now tells them apart. A forked client's boto3 drops a body that is not XML, so a hook reads it first.
With 10% of the requests to MinIO cut at a random byte, 87 of 1,200 calls failed before, and none after (measured).

**Test:** `test_request_on_a_half_closed_connection_is_retryable` and `test_request_with_truncated_headers_is_retryable`
in `tests/storage/test_s3_errors.py`.
