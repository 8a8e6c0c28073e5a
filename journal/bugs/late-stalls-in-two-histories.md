# Two simulated stalls are reported 3 and 8 s late

**Found by:** a model that ran 1,600 random histories after 10,000 clean ones.

**Symptom:** Seed 9031059 counts as running after 153 s, against 150. Seed 9031807 does after 58 s, against 50. Both
runs succeed when they are resumed.

**Cause:** In the first, a worker's only claim is deleted before it has written a heartbeat, so its successor counts as
a first attempt. In the second, the client attaches after an outage and restarts a fleet that never starts. Why it then
waits 18 s was not traced.

**Status:** open, and no fix was tried. For the first, `Invocation.predecessor_id` could mark the retry.

**Test:** `test_history_with_a_late_stall`, an expected failure
