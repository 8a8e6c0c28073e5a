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

## With function processes and the role's policy

`tests/platforms/aws/test_enforced_policy.py` runs the command against MinIO. The client has all rights, and the function's process has
the template's policy and cannot import two extras. Measured once each on one core: a healthy platform takes 4.5 s, a missing PyTorch
2.4 s, a missing `deltalake` 2.3 s, and three kinds of logs outside `--logs` 1.8 to 2.0 s.

At first, three of those six checks also reported a store that does not respond. After a refused conditional write, the client confirms
the object with a HEAD. MinIO closes the connection after its 412, so that HEAD failed, and the retry began with the PUT, which closed
the next connection. A loop of about 570 conflicts had 339 such failures. A retry now repeats only the HEAD.
