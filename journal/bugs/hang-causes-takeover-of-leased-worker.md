# A hang causes the takeover of a worker that renews its lease

**Found by:** a model, when one more round trip in the submission made `test_leases_in_a_bucket_that_hangs_cause_no_takeover` fail.

**Symptom:** Under churn, a bucket hung for 3 s at the start of a round. About 1.5 s after its end, live workers were taken over. That costs a duplicate task.

**Cause:** The hang had delayed the start of those workers' tasks, but not that of their observers, which so knew of no hang. The
round's monitor asks only for heartbeats, of which the first is due 2 s into a task. It ignored the leases that those workers were renewing.

**Fix:** While leases are on, and in the first 5 s of a task, the monitor spares a holder whose lease changes. A slow, partitioned or ended holder
is not spared. In 96 histories with such a hang, those with a takeover after it fell from 7 to 0 (simulated). The failing test is unchanged.

About one history in five had one needless takeover before any hang, which has [another cause](index-without-lease-is-taken-over-twice.md).

**Test:** `test_holder_of_a_lease_whose_task_a_hang_has_delayed_is_not_taken_over` in `tests/simulation/test_churn.py`
