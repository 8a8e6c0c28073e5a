# A shuffled task outlasts a short lifetime

**Found by:** the [audit](../promise-audit.md) on real processes.

**Symptom:** Five shuffled epochs of 400,000 rows committed nothing in 9 invocations of 15 s on loaded cores.

**Cause:** A shuffled epoch takes 4,096 requests, so one task can take longer than the planner expects.

**Status:** not reproduced. Such a job succeeded with lifetimes of 15 s and 6 s. No fix was made, and
`tests/faults/random_job.py` gives these jobs a lifetime of 900 s, so the sweep cannot show it.

**Test:** none.
