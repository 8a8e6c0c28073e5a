# A store outage is reported after twice the stall timeout

**Found by:** a model that checked recorded histories of clients independently.

**Symptom:** With the default timeout of 120 s, `train` reported an outage after 246 s.

**Cause:** After it had derived the stall, the client read the control log from the unavailable store to
add the platform's failures, and retried for another stall timeout.

**Fix:** A stall that an outage has caused is reported without another request to the store. The read of
its bill has a short timeout.

**Test:** `tests/service/test_client_outcomes.py`
