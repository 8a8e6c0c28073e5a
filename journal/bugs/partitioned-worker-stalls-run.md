# A worker that cannot reach one bucket stalls the run

**Found by:** a model that tested faults independently

**Symptom:** With the connections of one worker to the bucket of the logs closed, nobody took over its index,
and the run stalled.

**Cause:** The worker kept writing heartbeats to the first bucket. Each postponed the takeover, and stated no
utilization, which ruled out an eviction.

**Fix:** A heartbeat states that a failing request has blocked the task for 35 s, or a third of the stall
timeout, and a waiting worker evicts its writer. The only worker of a run hands over instead. A handover for
every blocked worker was rejected on paper: the successor may start on the same machine, whereas the waiting
worker has just reached the store. A shorter time would replace workers whenever one bucket is slow for 30 s.
Each occurrence delays a round by about 40 s.

**Test:** `tests/simulation/test_partitions.py`. The random histories draw the fault `partition`.
