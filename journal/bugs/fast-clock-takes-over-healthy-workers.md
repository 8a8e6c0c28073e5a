# A worker whose clock is ahead takes over healthy workers

**Found by:** a model that tested faults independently.

**Symptom:** With one clock 76 s ahead, a round had 34 takeovers and took 201 s instead of 91.

**Cause:** The waiting worker checked the writer's clock against the store's, but not its own, so every heartbeat looked
76 s old.

**Fix:** When a record looks older than 2 s, the worker reads the offset of its own clock. That costs one write in each
round in which it searches for a missing task.

**Test:** `test_a_worker_whose_clock_is_ahead_takes_over_no_healthy_worker`
