# Workers missed a cancellation without its first copy

**Found by:** a model that checked recorded client histories independently.

**Symptom:** `cancel` reported `cancelled`, and the workers trained to the end.

**Cause:** To save a request, a worker polled only the first copy of the next control record.

**Fix:** Polls alternate between the copies. Polling both was rejected, because it doubles a request of every
worker in every round. With one copy, a worker stops at most one poll later.

**Test:** `tests/simulation/test_lost_records.py::test_workers_obey_a_cancellation_with_one_copy`
