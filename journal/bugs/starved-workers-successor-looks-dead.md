# The successor of a starved worker looks dead while it starts

**Found by:** the simulation's tests

**Symptom:** A successor that needed 30 s to start was replaced by a new fleet, and the run stalled.

**Cause:** A successor claimed its index only when it was ready, and only a holder writes heartbeats. A
starved predecessor has exited by then.

**Fix:** The successor of a starved or partitioned worker claims its index at once.

**Test:** `test_the_successor_of_a_starved_worker_continues_although_it_is_starved_too` in
`tests/simulation/test_slow_workers.py`.
