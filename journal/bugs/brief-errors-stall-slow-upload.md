# Brief errors stall an upload over a slow link

**Found by:** a model that tested the fixes independently.

**Symptom:** Six 500 responses before an upload that outlasts a third of the stall timeout stalled the
run.

**Cause:** The request counts as failing until its retry completes, so the worker looks partitioned while
it sends bytes.

**Fix:** None was tried, so this is open. Progress of the retry should clear its error.

**Test:** `test_retry_that_sends_bytes_is_not_a_failing_request`, an expected failure
