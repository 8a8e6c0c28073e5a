# A frozen worker exceeds the cost limit

**Found by:** a model that reproduced the documented limits

**Symptom:** A worker that was paused for its lifetime of 90 s took the bill to 3 times a limit of $0.001. A model that tested
frozen workers independently found two more cases. A worker that is frozen in the gate took the bill to 2.5 times the limit
within 130 s. One that is frozen before `resume` lowers the limit took it to 1.49 times, against 1.01 if it is killed.

**Cause:** A frozen worker is billed and records nothing.

**Status:** open. A shorter `workers.lifetime_seconds` bounds a worker's excess.

A killed worker and a frozen one leave the same objects, so the store alone allows no fix. Two were simulated, with a limit of $0.002 and one worker that is frozen for 90 s or killed at the same request.
The table has the bill as a multiple of the limit.

| Design | Frozen | Killed |
| --- | --- | --- |
| No fix | 3.12 | 0.89 |
| A restart charges the silent seconds of the previous fleet | 2.43 | 0.20 |
| The lifetime is cut to what a fifth of the limit pays for, 8 s | 0.98 | 0.90 |

The last holds the bound, but a job with tasks of 10 s then spends its limit without committing any version.

A third fix was built and undone. The worker's event loop renewed a POSIX timer that sends SIGKILL, which also reaches a
stopped process. The timeout was 12% of the worker's share of the limit, fell with each death, and was at least 4 s.

| On real processes | With the timer | Without it |
| --- | --- | --- |
| One worker is stopped | 1.01 times the limit | 3 times the limit |
| A PyTorch builder holds the GIL for 7 s after four kills, under a limit of $0.05 | Three healthy workers are killed, and the run stalls at $0.018 | It succeeds for $0.006 |

A builder that sorts 7 million strings stalled the run after two kills. The timer did not cover the gate or a lowered limit.
It cannot tell a call that holds the GIL from a stopped process, and user code may hold the GIL for any time. A native
thread could renew it without the GIL. That was not tried, and it would not end a paused virtual machine either.

**Test:** An expected failure in `tests/simulation/test_metering.py`. Beside it, `test_a_worker_survives_a_blocked_event_loop`
fails with the timer. The frozen gate has an expected failure in `tests/service/test_gate_cost.py`.
