# A slow first import makes healthy workers exit

**Found by:** a model that delayed each worker's import of llvmlite by 20 s.

**Symptom:** Every worker exited as "starved of CPU time", and its successor repeated the cold start.

**Cause:** Lambda loads a container image on demand. A worker that waits for it is busy, uses no CPU time and
has no pending request, which was the definition of starvation.

**Fix:** Until a task has received rows, a tick counts only if another thread is runnable and the process has not read
the disk since the previous tick. The second condition covers page faults, which hold the GIL and so delay timers too.

Ignoring the whole startup was tried first. It stalled the simulated run whose only worker is starved while it loads the
kernels. The kernel's run-queue delay was rejected on paper, because it omits a stopped process and a throttled virtual machine.

**Test:** `test_a_worker_whose_imports_wait_for_the_image_is_not_starved`
