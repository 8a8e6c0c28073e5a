# Short lifetimes behind a quota use up the attempts

**Found by:** the simulation, whose random histories had excluded this case

**Symptom:** With a quota of 1, lifetimes of 10 s and `max_attempt_count = 3`, a round that stored outputs in
every lifetime stalled with "failed in 3 attempts".

**Cause:** Each invocation took over the indices of queued ones, and every such claim counted as a failed
attempt.

**Fix:** The limit forbids a takeover only if the round has stored no output since the last claim. A round has
finitely many outputs, so a task that always fails still stalls the run.

The check at a handover had the same mistake, and a claim from the last moment of a lifetime could not be followed
by an output. Both look at the outputs since an earlier claim.

**Test:** `test_lifetimes_that_end_in_a_task_do_not_stall_a_round_that_advances`, and seed 1003565 in `tests/simulation/test_histories.py`.
