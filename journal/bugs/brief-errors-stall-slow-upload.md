# Brief errors stall an upload over a slow link

**Found by:** a model that tested the fixes independently.

**Symptom:** Six 500 responses before an upload that outlasts a third of the stall timeout stalled the
run.

**Cause:** The request counts as failing until its retry completes, so the worker looks partitioned while
it sends bytes.

**Fix:** A transfer that has lasted a second clears the error of its request. Only a request's first two such
transfers count, or a store that rejects each body at its end would never stall the run.

**Test:** The last two tests of `tests/storage/test_slow_link.py`.
