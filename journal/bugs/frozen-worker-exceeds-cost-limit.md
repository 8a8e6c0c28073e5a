# A frozen worker exceeds the cost limit

**Found by:** a model that reproduced the documented limits

**Symptom:** A worker that was paused for its lifetime of 90 s took the bill to 3 times a limit of $0.001.

**Cause:** A frozen worker is billed and records nothing.

**Status:** open. A worker that is killed at a request, and one that is frozen at it, leave the same objects.
Charging a silent worker for its whole lifetime stops the killed run at a tenth of its limit. The frozen
invocation alone costs 2.6 times the limit, and no API ends it, so refusing the second fleet would not hold
the bound either. A shorter `workers.lifetime_seconds` bounds the excess.

Two fixes were simulated, with a limit of $0.002 and one worker that is frozen for 90 s or killed at the same request.
The table has the bill as a multiple of the limit.

| Design | Frozen | Killed |
| --- | --- | --- |
| The current one | 3.12 | 0.89 |
| A restart charges the silent seconds of the previous fleet | 2.43 | 0.20 |
| The lifetime is cut to what a fifth of the limit pays for, 8 s | 0.98 | 0.90 |

The last holds the bound, but a job with tasks of 10 s then spends its limit without committing any version.

**Test:** An expected failure in `tests/simulation/test_metering.py`.
