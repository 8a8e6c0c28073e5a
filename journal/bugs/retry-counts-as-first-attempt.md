# A retry counts as a first attempt, and postpones a stall

**Found by:** a model that added writes which stay blocked to the random histories (seeds 7000446, 7000900,
7002370, 7002792, 7004396, 7014782, 9000168, 9006428 and 9007192).

**Symptom:** A stall was reported up to a whole timeout late.

**Cause:** There were four.

- A heartbeat derived "retry" from the failures in the open round. A takeover, a replacement or a reclaim that
  followed a claim of an earlier round had none, so its rows restarted the timeout.
- Each retry postponed the report by up to 15 s, even if it was blocked at once, and staggered ones added up.
- A task that outlasts the lifetime postponed it for three or four lifetimes instead of two.
- The prefetch for later rounds counted as progress of a task that was only uploading.

**Fix:** Any claim of the open round that has a predecessor marks a retry. A worker that finds its own index
taken counts all that it began since its last check as a retry. A retry counts only if it has advanced in the second half of its busy time. The successor of a
successor that finished no task does not count, and neither do downloads while all tasks are uploading.

A retry's heartbeat has the key of the first attempt's, and so erased that progress. With the stricter rules, a
stall would have come early. It therefore carries a copy, at the cost of one GET.

[Another fix](restart-resets-attempt-count.md) covers a second takeover and a restart.

**Test:** `tests/simulation/test_blocked_writes.py`
