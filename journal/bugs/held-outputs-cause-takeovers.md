# A worker that waits for a hanging bucket is taken over

**Found by:** a model that held each bucket for 30 s in the simulation.

**Symptom:** With a bucket of task outputs held, 5 of 40 runs with 12 workers had a takeover. Of two such runs with
300 workers, one lost one worker to its replacement. No worker failed.

**Cause:** A worker that reads the inputs of a merge is not busy, so it writes no heartbeat. Its peer saw those inputs
before the bucket stopped, and takes it for dead. The worker claims its index back, unless the replacement is faster.

**Status:** open. It costs an invocation. Two fixes were rejected on paper. Heartbeats during a hanging read would
keep a worker that really is partitioned for 35 s instead of 2. A reclaim from the replacement would only end the other
of the two invocations.

**Test:** `test_a_held_bucket_of_outputs_causes_no_takeover`, an expected failure
