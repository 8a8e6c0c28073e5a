# Workers are taken over without a fault

**Found by:** [runs with 300 workers](../full-size-runs.md), and the simulation.

**Symptom:** A few extra invocations, and a round that takes seconds longer.

**Cause:** One cause was found. Three writers share a worker's heartbeat. While that of a long task slept for
7.5 s, another could state an interval of 2 s, and the worker then looked dead after 5 s.

**Fix:** The next heartbeat is due when the last one said so.

The real runs had shorter tasks, so their cause remains unproven. Their claims were not kept.
Nine seeds of `benchmarks/simulate_job.py --rounds 8` had no takeover before this fix, and neither had seed 0 on 64e03f7.

**Test:** `test_no_takeover_from_a_worker_with_long_tasks`
