# Workers are evicted while the bucket of the logs hangs

**Found by:** a model that held each bucket for 30 s in the simulation.

**Symptom:** If some workers had prefetched all their rows when the bucket stopped, they evicted the others.

**Cause:** A hanging request fails only after 10 s. Until then, its worker reports no use of the CPU or the link,
like a slow host.

**Fix:** A heartbeat names the oldest open download. A waiting worker sends a HEAD for that object, and if this
takes over a second, it does not evict the holder as slow in that round. Ignoring every worker with a silent request
was rejected on paper, because a very slow link looks the same.

If the bucket recovers between the heartbeat and the HEAD, the eviction still happens, as it did with a hold of 6 s.
That costs an invocation for each such worker.

**Test:** `test_logs_that_are_held_after_some_workers_have_read_them_evict_nobody`
