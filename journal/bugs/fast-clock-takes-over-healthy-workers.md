# A worker whose clock is ahead takes over healthy workers

**Found by:** a model that tested faults independently.

**Symptom:** With one clock 76 s ahead, a round had 34 takeovers and took 201 s instead of 91.

**Cause:** The waiting worker checked the writer's clock against the store's, but not its own, so every heartbeat looked
76 s old.

**Fix:** When a record looks older than 2 s, the worker reads the offset of its own clock from the store's time of its
claim. That costs one HEAD in each round in which it searches for a missing task. A probe write, which it sends only if
it has no claim, was not enough: one that took over 3 s gave an offset of 0.

**Test:** `test_a_worker_whose_clock_is_ahead_takes_over_no_healthy_worker` and
`test_a_fast_clock_with_a_slow_clock_probe_takes_over_no_healthy_worker`
