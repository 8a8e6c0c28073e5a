# A second takeover or a restart postpones a stall

**Found by:** a model that simulated long tasks which kill their workers.

**Symptom:** 9 of 100 runs with a blocked or fatal task of 20 to 100 s stalled late, after up to 354 s against 150.

**Cause:** Only claims counted attempts. Three of them could postpone a stall, so that a takeover and its replacement
both did, and each launch has new claims.

**Fix:** A retry, and a first attempt that consumes rows for 5 s, creates the next of two records of its task. An attempt
that finds both taken postpones nothing. Attempts that start within 10 s count as one. This costs a PUT per long task.

The first version also counted retries that a lifetime had cut short. Of 300 runs whose tasks outlast the stall timeout,
with short lifetimes, low quotas and at most one kill, it stalled 14 that had succeeded. Such retries therefore keep their
[earlier rule](retry-counts-as-first-attempt.md).

**Test:** `test_a_second_takeover_of_a_task_does_not_postpone_the_stall` and
`test_a_restart_does_not_reset_the_attempts_of_a_task` in `tests/simulation/test_blocked_writes.py`
