# Many workers behind a quota of 1 are slow

**Found by:** the simulation.

**Symptom:** With lifetimes of 10 s, 24 workers stalled. Later, two rounds took 351 s.

**Cause:** Only one worker runs at a time, and each hands over within 10 s. The stall had [its own
cause](quota-uses-up-attempts.md).

**Status:** The stall did not reproduce, and the delay is open. On seeds 0 to 2, two rounds succeeded in 272 to
292 s with 24 workers, and in 89 to 98 s with 9 workers and `max_attempt_count = 3` (simulated). Keep
`workers.count` within the quota.

**Test:** none.
