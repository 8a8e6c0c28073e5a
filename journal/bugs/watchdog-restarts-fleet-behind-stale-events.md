# The watchdog restarts a fleet that is queued behind stale events

**Found by:** a model that ran random histories (seed 9016552).

**Symptom:** Under a quota of 1, a run stalled again after its last resume, when all faults had ended.

**Cause:** The events of earlier launches took 19 s to exit, and the watchdog's event came next. Its grace of 15 s
since the launch was over, so it held the only slot while it observed, and then replaced the queued fleet.

**Fix:** It leaves a relaunch without any claim to its next check if an invocation has stored a report in the last 15 s.

**Test:** `test_a_watchdog_between_stale_events_and_the_fleet_does_not_restart_it`
