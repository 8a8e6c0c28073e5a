# Many workers behind a quota of 1 are slow

**Found by:** the simulation.

**Symptom:** With lifetimes of 10 s, 24 workers stalled. Later, two rounds took 351 s.

**Cause:** The stall had [its own cause](quota-uses-up-attempts.md). The delay came from takeovers: each
invocation waited seconds for every other index, whose holder had long ended, and so stored 2 to 4 outputs in its
lifetime.

**Fix:** A claim states the remaining lifetime. Once that has passed, or a lifetime since the launch for an
index without a claim, the takeover has no timeout. In a run that is older than a lifetime, an overdue search
reads each holder once more per round.

| Simulated seconds for two rounds, two seeds | 24 workers, quota 1 | 9 workers, quota 1 | 24 workers, quota 4 |
| --- | --- | --- | --- |
| Before | 272, 289 | 89, 98 | 79, 92 |
| No timeout for a claim older than a lifetime, once the quota is on record | 180, 182 | 69, 80 | 68, 79 |
| No timeout after the stated end: chosen | 72, 84 | 19, 20 | 20, 20 |

With lifetimes of 900 s the first case takes 28 s, and with one worker 11 s.

**Test:** `test_nobody_waits_for_a_holder_whose_lifetime_is_over`
