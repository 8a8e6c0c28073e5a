# A stall that only `status` reported ends by itself

**Found by:** a model that reproduced the documented limits

**Symptom:** `status` said running, stalled, running and succeeded, without a `resume`.

**Cause:** `status` derives a stall and does not record it, and the watchdog restarts a dead fleet once
however late it is.

**Attempts:** A `status` that records the stall was built and simulated on 20 detached runs with default limits,
one store outage of 60 to 240 s, and a `status` every 10 s. Without the record, all 20 succeeded, 17 of them after a
reported stall. With it, 16 stayed stalled. A monitor would thus lose nights that succeed unobserved, which is worse
than the bug, and `list` would still report stalls that end. If the watchdog refused a late restart instead, those
nights would be lost even without a monitor.

A second attempt let every observer record the stall after confirming it on the store's clock. A model that tested it
independently on real processes found four new bugs, so it was undone:

| Trigger | Result |
| --- | --- |
| Writes recover while the watchdog logs a night's outcome | The watchdog stalls a run that it has not restarted |
| `status` follows a restart whose workers need over 8 s to start | The healthy fleet is stopped |
| The observer's machine sleeps during `status` (emulated) | A run that has advanced by 67 rounds is stopped |
| `list` reads a backup of a running run | The backup gets a control record that conflicts with the original's |

**Fix:** `status` reports such a run as `running`, with `is_overdue` and the reason, and `iterate_versions` keeps waiting.
A new state was rejected, because it would end users' loops that poll while the state is `running`. The cost is that a detached
run without a live worker becomes `stalled` only at the watchdog's second check. A run whose emulator was stopped is still
`stalled` without a record: that is what Ctrl-C leaves, and no watchdog would ever record it.

**Test:** `test_a_run_that_the_watchdog_will_restart_is_overdue_and_not_stalled`, and the checker's rule that every `stalled`
has a control record. `test_status_appends_no_control_record` guards
against the four bugs.

**Still open:** With a timeout of 10 s, a detached run whose workers all die is `stalled` only after 120 s (simulated).
`tests/simulation/test_stall_records.py::test_detached_run_whose_workers_all_die_is_stalled_on_time` is expected to
fail.

Until the timing of requests changed, seed 68003618 of the simulator showed this delay after an outage. The watchdog restarted the dead fleet 38 s after its last progress, and no worker
started. A client that attached 14 s later saw `running` at its first poll, 2 s past the bound, and recorded the stall a second after that. No fix
was tried, and `tests/simulation/test_combined_histories.py` expects those faults to fail with other timings, as 5 of 40 do.
