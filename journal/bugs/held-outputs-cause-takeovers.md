# A worker that waits for a hanging bucket is taken over

**Found by:** a model that held each bucket for 30 s in the simulation.

**Symptom:** With a bucket of task outputs held, 5 of 40 runs with 12 workers had a takeover. Of two such runs with
300 workers, one lost one worker to its replacement. No worker failed.

**Cause:** A worker that reads the inputs of a merge is not busy, so it writes no heartbeat. Its peer saw those inputs
before the bucket stopped, and takes it for dead. The worker claims its index back, unless the replacement is faster.

**Fix:** The waiting worker sends a HEAD to every bucket up to 3 s before a takeover, and again at it. A response that
takes over 1 s gives the holder 5 s more. The threshold then doubles, so a store that is always slow delays a takeover
only once. Of 300 simulated hangs of 1 to 30 s, 14 caused a takeover before, 3 with the last probe alone, and none with
both. 100 runs with one kill took 17.0 s on average instead of 16.7.

Heartbeats during a hanging read were rejected on paper: they would keep a worker that really is partitioned for 35 s
instead of 2.

**Test:** `test_a_held_bucket_of_outputs_causes_no_takeover` and `test_a_store_that_is_always_slow_prevents_no_takeover`
