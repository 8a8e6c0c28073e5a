# A first attempt counts as a retry, and a short outage stalls its run

**Found by:** a model that simulated tasks which outlast the stall timeout.

**Symptom:** A worker with two tasks of 200 s is restarted after 3 s. An outage of 30 s during the second task stalls the
run. Without the restart, the run succeeds.

**Cause:** After a restart, takeover or handover, all of a worker's tasks in that round count as retries. A retry
postpones a stall only while it advances, so the timeout has already expired when the outage begins.

The [records of attempts](restart-resets-attempt-count.md) omit a first attempt of under 5 s, so a task
without a record may have been begun. Treating it as new was rejected on paper, because a stall would then be late by the
time of the restart.

**Attempts:** Two were simulated on 60 restarted runs with tasks of 60 to 200 s. Half had an outage of 30 s, which stalls
10 of them today. The others had a lasting fault, and no version reported their stall late.

- An attempt without an earlier record counted as new if it began within 2 s of its worker's last output. The same 10 stalled.
- Every attempt was recorded at the worker's next check, and the one that created the first record counted as new. The test
  below passed, and 5 runs stalled. 0 of 200 random histories had a violation. It is not adopted, because its PUT
  per task is missing from the planner's prediction, and its cost was not measured on real workers.

**Fix:** Recording every attempt would cost 300 × 36 PUTs, or $0.054 of the main job's $0.11 (computed at list prices), and
it leaves the same early stall in a real retry. Three changes without a further request were made instead.

- A retry's heartbeat states for how long it has consumed rows, and the timeout is suspended for that time. The checker already
  used this rule. The suspension ends with the retry's lifetime. Without that bound, a task that outlasts every lifetime
  stalled after 408 s instead of under 310 s.
- If a task's record says that this is its first or second attempt, the failures of other tasks in the round no longer matter.
- A handover was exempt from the limit of two attempts, because it overlaps a live retry. A successor of a blocked worker does
  not, and is no longer exempt. The early stall had hidden this.

| 30 simulated runs each, with tasks of 60 to 200 s and an early kill | Before | After |
| --- | --- | --- |
| Then an outage of 30 s: stalled | 5 | 1 |
| Then a second kill: stalled | 6 | 5 |
| Then a lasting fault: stalled late | 0 | 1 |

The remaining stalls are third attempts of one task, which by the stated rule postpone nothing. In the late one, the first
attempt had ended within 5 s, so it had no record and a further retry counted. The same let two of the other 60 runs succeed
in a third attempt, against one before.

**Test:** `test_a_short_outage_late_in_a_first_attempt_causes_no_stall` and the three tests after it
