# A takeover loaded a second slice

**Found by:** nights with 1B and 4B parameters on the emulator.

**Symptom:** 2 of 80 invocations were killed at 3,008 MB, and a worker with a plan of 1,353 MB reached 1,888 MB.

**Cause:** The budget limited the slices that stay in memory between rounds, but not those that are being merged. A
worker that took over loaded up to three further slices beside its own.

**Fix:** With working sets, a worker that takes over leaves the tasks to the replacement, which claims the index at once.
If none starts within 3 s, as behind a quota, the worker runs them itself, and first evicts its own slice if both do not
fit. That bound also holds for the broadcast update.

Measured with `benchmarks.working_sets.takeover_memory` (three slices of 417 MB, one owner paused, one run each, equal
digests). The planned peak is 1,412 MB.

| `workers.memory_mb` | Before | After |
| --- | --- | --- |
| 3,008 | 1,575 MB, 24.8 s | 1,147 MB, 22.5 s |
| 1,400 | Two invocations exceed the limit, 30.2 s | 1,146 MB, 26.7 s |

The first attempt to reproduce it killed the owner, and showed nothing: an attached client starts the successor itself.

**Test:** `tests/simulation/test_takeover_memory.py`.
