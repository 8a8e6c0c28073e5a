# A frozen worker exceeds the cost limit

**Found by:** a model that reproduced the documented limits

**Symptom:** A worker that was paused for its lifetime of 90 s took the bill to 3 times a limit of $0.001.

**Cause:** A frozen worker is billed and records nothing.

**Fix:** The worker's event loop renews a POSIX timer that sends SIGKILL, which also reaches a stopped process. The
timeout is 12% of the worker's share of the limit, and at least 4 s of CPU time. The same run ended at 1.01 times the limit,
and one with both of its two workers stopped at 1.13 (measured once each). The timer was not tested on Lambda, and a
worker runs without it if the kernel refuses it.

**Cost:** Under a small limit, a pause of a few seconds now ends the worker.

**Status:** open for a worker that is frozen before it has loaded its kernels, and for a paused virtual machine. An import
can hold the GIL for an unknown time, and a short timeout would then kill every worker. A starting worker may therefore
use its whole share, and one that is frozen before its handler has no timer.

A killed worker and a frozen one leave the same objects, so the store alone allows no fix. Two were simulated, with a limit of $0.002 and one worker that is frozen for 90 s or killed at the same request.
The table has the bill as a multiple of the limit.

| Design | Frozen | Killed |
| --- | --- | --- |
| No fix | 3.12 | 0.89 |
| A restart charges the silent seconds of the previous fleet | 2.43 | 0.20 |
| The lifetime is cut to what a fifth of the limit pays for, 8 s | 0.98 | 0.90 |

The last holds the bound, but a job with tasks of 10 s then spends its limit without committing any version.

**Test:** `tests/worker/test_kill_timer.py` and the tests of frozen workers in `tests/simulation/test_metering.py`, where
the open case is expected to fail.
