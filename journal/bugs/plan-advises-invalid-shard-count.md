# A refusal advised a shard count that was refused too

**Found by:** a model that tested the commands independently.

**Symptom:** For a lifetime of 5 s, `plan` advised 469 shards and then refused them. It also advised counts
above the maximum.

**Cause:** The advice scaled the shard count by the ratio of two lifetimes, although shards do not shorten a
cold start.

**Fix:** Each candidate up to the maximum is predicted, and the advice includes the longest lifetime. If no
count suffices, it says so.

**Test:** `test_all_advised_values_together_are_accepted` in `tests/planner/test_limits.py`.
