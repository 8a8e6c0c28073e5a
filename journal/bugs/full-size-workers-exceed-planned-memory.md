# Workers exceed the planned memory at full size

**Found by:** a full-size benchmark run.

**Symptom:** On 400 GB of text, 23 of 24 workers were killed at 840 MB. The measured peak was about 120 MB above
the prediction.

**Cause:** Unknown. A fragmented heap is suspected: on 560 million rows, the heap grew from 50 to 111 MB.

**Status:** open. The planner's [margin](../worker-memory.md) covers the measured difference, but a
`workers.memory_mb` that a job sets near the prediction does not. No further reproduction or fix was tried,
since the full size needs a cluster.

**Test:** none.
