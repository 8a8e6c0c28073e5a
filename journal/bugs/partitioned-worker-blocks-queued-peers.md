# A partitioned worker keeps its peers queued

**Found by:** a model that ran random histories (seed 6000858).

**Symptom:** Under a quota of 1, the running worker could not reach the logs, and the run stalled.

**Cause:** A partitioned worker handed over only if it held every index. Any other waited to be evicted, by peers
that were queued behind it.

**Fix:** It also hands over if it is still blocked two heartbeat intervals later. A bucket that fails for all
workers for over 50 s therefore costs one more start of each blocked worker.

**Test:** `test_a_partitioned_worker_makes_room_for_the_peers_that_are_queued_behind_it`
