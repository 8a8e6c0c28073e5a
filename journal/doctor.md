# Checking a platform

A first run on AWS could fail on the image, a permission or the quota, and say little. Nothing here has run on AWS.

| Decision | Rejected | Reason |
| --- | --- | --- |
| One synchronous invocation | An event whose result is stored | A broken image stores nothing, so only a timeout would reveal it |
| The request lists the job's needs | Sending the job | Another release may refuse a job's keys before it reports its version |
| The CPU probe is a merge sort | The training kernel | That must first be compiled on a new emulator. How well the sort predicts the kernels on other CPUs is unknown |
| The first 320 MB are not timed | One download | Lambda reportedly allows a burst of about that size |
| Measurements change only `[workers]` | Also the shard count | Bits would depend on timing, and `reference` would need the store |
| A quota of 10 is a warning | A failure | The job still runs, on fewer workers |

Measured once each on the emulator, on a busy machine: a healthy check takes 7.7 s and reports 79 MB/s for a link of 78. A handler
that does not import is reported in 1.8 s.
