# An upload over a slow link never completes

**Found by:** a model that recorded and checked clients' histories

**Symptom:** At `worker_bytes_per_second = 800000`, a job that the planner accepted stalled at version 0.

**Cause:** obstore reports no progress of an upload, so each attempt timed out while its bytes were moving.
The worker's idle timer counted only completed downloads. The emulator also read a whole body at once and then
waited, which looks like a hang.

**Fix:** During an upload, the client samples the kernel's send queues, and a queue that changes restarts the
timeout and the idle timer. Below 10 MB/s, the emulator moves a body chunk by chunk. Timeouts that grow with
each attempt were rejected on paper: after a partition, a lost request would hang past the stall timeout. A
proxy that buffers a whole body still hides the progress.

**Test:** The upload tests in `tests/storage/test_slow_link.py`.
