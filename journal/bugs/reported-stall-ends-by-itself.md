# A stall that only `status` reported ends by itself

**Found by:** a model that reproduced the documented limits

**Symptom:** `status` said running, stalled, running and succeeded, without a `resume`.

**Cause:** `status` derives a stall and does not record it, and the watchdog restarts a dead fleet once
however late it is.

**Status:** open. A `status` that records the stall was built and simulated on 20 detached runs with default limits,
one store outage of 60 to 240 s, and a `status` every 10 s. Without the record, all 20 succeeded, 17 of them after a
reported stall. With it, 16 stayed stalled. A monitor would thus lose nights that succeed unobserved, which is worse
than the bug, and `list` would still report stalls that end. If the watchdog refused a late restart instead, those
nights would be lost even without a monitor.

**Test:** An expected failure in `tests/simulation/test_observers.py`.
