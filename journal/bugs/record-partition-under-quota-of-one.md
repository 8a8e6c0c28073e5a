# A worker that cannot reach the records holds the only slot of the quota

**Found by:** a model that tested partitions in the simulation.

**Symptom:** Under a quota of 1, the running worker loses the first bucket. It exits after the stall timeout, and
6 of 8 such runs stalled. With a quota of 4 or more, 24 of 24 succeeded.

**Cause:** The worker sees the same whether the bucket is down for everybody or only unreachable from its host,
and no other invocation can start, not even the watchdog.

**Status:** open. If the bucket is down for 100 s, the worker must wait, and the run then continues. If only its
host is cut off, it must leave early. Leaving early in both cases was rejected on paper: a successor that cannot read
the spec exits after 30 s, so the outage would be followed by up to 90 s until the watchdog's restart. `resume`
continues the stalled run.

**Test:** `test_a_run_outlasts_a_worker_that_cannot_reach_the_records`, an expected failure at a quota of 1
