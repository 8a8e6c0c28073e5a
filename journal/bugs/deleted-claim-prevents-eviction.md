# A deleted claim keeps a partitioned worker from being evicted

**Found by:** a model that ran random histories (seed 5001212).

**Symptom:** One worker could not reach the logs, the other waited for it, and the run stalled. The full quota
was the first suspect, and was not the cause.

**Cause:** The partitioned worker held attempt 2 of its index, and attempt 1 had been deleted. A worker that
started later took attempt 0 for the last claim. It ignored `is_partitioned` in the heartbeats, since they
named another attempt, and yet each of them postponed its takeover.

**Fix:** A heartbeat is the holder's unless it names an earlier attempt than the last known claim.

**Test:** `test_a_partitioned_worker_is_evicted_although_an_earlier_claim_is_deleted`
