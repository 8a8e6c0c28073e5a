# A stall that only `status` reported ends by itself

**Found by:** a model that reproduced the documented limits

**Symptom:** `status` said running, stalled, running and succeeded, without a `resume`.

**Cause:** `status` derives a stall and does not record it, and the watchdog restarts a dead fleet once
however late it is.

**Fix:** Whatever reports an overdue run as stalled confirms that on the store's clock and records it. The watchdog logs
outcomes after its restarts, so an unobserved night still recovers from a long outage. If the watchdog refused a late
restart instead, those nights would be lost too.

The cost is availability. Of 20 simulated detached runs with default limits, one outage of 60 to 240 s and a `status`
every 10 s, all succeeded without the record, 17 of them after a reported stall. With a prototype of the record, 16
needed a `resume`.

**Status:** open for a client that cannot write. It also stays open for the run of a stopped emulator: `status` must not
call it running, and the next emulator's watchdog is documented to restart it.

**Test:** `test_a_run_that_status_reported_as_stalled_stays_stalled`, with an expected failure for refused writes, and
`test_status_records_only_a_stall_that_the_store_clock_confirms`
