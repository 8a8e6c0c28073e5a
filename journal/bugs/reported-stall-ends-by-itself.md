# A stall that only `status` reported ends by itself

**Found by:** a model that reproduced the documented limits

**Symptom:** `status` said running, stalled, running and succeeded, without a `resume`.

**Cause:** `status` derives a stall and does not record it, and the watchdog restarts a dead fleet once
however late it is.

**Status:** open. Two fixes were considered on paper. If `status` recorded the stall, reading a run would
decide its outcome. If the watchdog refused a late restart, a detached run whose timeout is below the
watchdog's period could never survive the death of its fleet, and neither could a night after a long store
outage.

**Test:** An expected failure in `tests/simulation/test_observers.py`.
