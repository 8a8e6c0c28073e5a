# A cancelled read stayed in the prefetcher

**Found by:** a model that audited the promises, by reading.

**Symptom:** In a test that forces the order, reading a task's rows again raised `CancelledError`. It was not
seen on real workers.

**Cause:** asyncio runs the first step of a coroutine that a thread has submitted, even if its future is
already cancelled. That step started a read after the task had released its rows, and the cancellation then
reached the read.

**Fix:** `ThreadBridge` starts no coroutine after its block has ended.

**Test:** `tests/worker/test_cancelled_reads.py`.
