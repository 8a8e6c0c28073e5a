# An eviction restarts the stall timeout

**Found by:** a model that tested the fixes of stalls independently.

**Symptom:** A slice that no worker could write was reported after 80 s, with a bound of 75.

**Cause:** Its writer looked partitioned and was evicted. Its claim was from an earlier round, so the
evicting worker counted the same task as a first attempt, which is progress.

**Fix:** A task that follows an eviction is a retry, like a successor's.

**Test:** `test_an_eviction_does_not_delay_the_stall_of_an_unwritable_output` in
`tests/simulation/test_partitions.py`
