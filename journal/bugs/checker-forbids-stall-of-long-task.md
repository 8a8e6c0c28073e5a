# The checker forbids the stall of a task that outlasts the lifetime

**Found by:** a model that ran random histories (seeds 9003741 and 9008852).

**Symptom:** A run with mild faults stalled, and named `workers.lifetime_seconds = 10`.

**Cause:** The checker was wrong. The drawn job shuffles gzip files on one shard, and its task took the whole lifetime,
also after the last fault. That stall and its reason are the documented outcome.

**Fix:** Such a stall is accepted if an invocation that started after all faults spent its lifetime in one task of
that round. The simulated user then resumes with a longer lifetime, and the run must succeed.

**Test:** `test_the_checker_allows_a_stall_only_if_one_task_takes_a_lifetime`
