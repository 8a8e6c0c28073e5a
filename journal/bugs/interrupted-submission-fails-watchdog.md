# An interrupted submission made every watchdog check fail

**Found by:** a model that tested the core under faults.

**Symptom:** `train` was interrupted while its first control record was being retried. Every command on the run then failed
after 37 s, and so did every later check of the watchdog.

**Cause:** The markers are written concurrently with that record, and readers waited for a record that never came.

**Fix:** A run with a marker and no record counts as running with a dead fleet, so the watchdog and `resume` start it, and
`cancel` ends it. Whoever appends the next record first stores the missing one and the index marker. Deriving a stall was
rejected, because the watchdog would then remove the marker of a submission that is only slow.

**Test:** `tests/simulation/test_interrupted_submission.py`.

**Also:** If the active marker was the missing write, the run stayed `running` and the watchdog never saw it. That marker now
precedes the other writes, which costs the latency of one PUT.

The script of that case waits for the index marker while the active one is refused, which can no longer happen. A copy that
interrupts at the refusal finds no listed run. A run whose workers have reported is never taken for an interrupted
submission.
