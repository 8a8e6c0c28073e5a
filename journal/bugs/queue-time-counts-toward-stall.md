# Time in the platform's queue counts toward the stall timeout

**Found by:** a model that submitted 14 jobs under a quota of 4. Two reported `stalled`, and then succeeded.

**Cause:** The timeout counts from the submission, and a queued fleet looks like a dead one. An attached client also restarted
it every 35 s, which moved it to the end of the queue.

**Fix:** Before it restarts a silent fleet, a client sends a synchronous probe, unless a claim or a usage entry shows that a
worker of the run may be alive. If the probe is throttled, the client rewrites a marker, from which the timeout counts. The
watchdog occupies the quota itself, so its probe proves less: it writes no marker and still restarts, but that restart is not a
failed one. The wait ends after an hour, because a reserved concurrency of 0 looks the same.

With claims as the only sign of life, workers whose claims were blocked under a quota of 1 counted as other jobs, and the
stall came after 1,041 s instead of 150 s (simulated). So did a worker that froze before its first write, which only the client's
open synchronous invocation reveals. That client stores a second marker, for a later `resume`.

That marker is missing if the run is cancelled first, or if a restart invoked the worker. Two simulated histories then waited for
the run's own frozen worker, 82 and 89 s with a timeout of 20 s. A run therefore does not wait while the launch before its last
resume is less than a lifetime old.

In a detached run, a successor that was queued beyond the timeout recorded a stall 3 s after its start. It now subtracts the
time since its predecessor's exit report from the age of the round. It writes no marker, because workers that queue behind
each other would then postpone a real stall for ever.

**Test:** `tests/simulation/test_queued_runs.py`

**Still open:** A run with a concurrency quota of 0 waits for the hour.
`tests/simulation/test_queued_runs.py::test_a_run_without_any_concurrency_stalls_on_time` is expected to fail.

Until the timing of requests changed, seed 70001837 of the simulator showed this. It has a quota of 2 for four workers, and every write of the store's clock fails for 480 s. Workers replace each other before their own timeout,
and a client sees `running` 407 s after the last progress, where 330 s are promised. The run then succeeds with the right model.
No cause was traced or fix tried, and `tests/simulation/test_combined_histories.py` expects those faults to fail with other timings, as 3 of 40 do.

**Fixed:** In seed 70002589, that took 382 s. The first copy of a restart's control record was deleted, and `read_stall_time` dated a restart without that copy to the
present, so its grace never ended. It now reads the backup. With the faults of that seed, 4 of 13 simulated histories were late before, and none is now.
`tests/simulation/test_lost_records.py` scripts the case.
