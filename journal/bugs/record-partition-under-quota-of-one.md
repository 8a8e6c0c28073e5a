# A worker that cannot reach the records holds the only slot of the quota

**Found by:** a model that tested partitions in the simulation.

**Symptom:** Under a quota of 1, the running worker loses the first bucket. It exits after the stall timeout, and
6 of 8 such runs stalled. With a quota of 4 or more, 24 of 24 succeeded.

**Cause:** The worker sees the same whether the bucket is down for everybody or only unreachable from its host,
and no other invocation can start, not even the watchdog.

**Fix:** After 58 s with default limits, the blocked worker sends an invocation that exits at once. If the platform
queues it, the worker invokes a successor and exits. That successor retries its first requests for the rest of the stall
timeout, so it outlasts an outage as its predecessor would have. Of 78 simulated partitions at a full quota, 16 stalled
before and none after. Of 94 outages and hangs, the same one stalled in both.

The exit is an error, after which the emulator discards the execution environment. With a normal exit, it gave the next event the
same unreachable environment. Lambda only resets the environment, and may reuse it. A successor that finds the kernel's boot id of its
predecessor, and can download nothing for 15 s, therefore repeats its invocation and exits too. That the boot id survives a reset was not
checked on AWS. Without that comparison, successors also left during a real outage, the watchdog took the slot, and it restarted a healthy run.

A long outage now costs up to eight short invocations per minute. At a full quota it replaces those workers, whose usage
since their last entry is not recorded.

**Test:** `test_a_run_outlasts_a_worker_that_cannot_reach_the_records` and the two tests after it in
`tests/simulation/test_partitions.py`
