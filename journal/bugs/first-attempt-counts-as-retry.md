# A first attempt counts as a retry, and a short outage stalls its run

**Found by:** a model that simulated tasks which outlast the stall timeout.

**Symptom:** A worker with two tasks of 200 s is restarted after 3 s. An outage of 30 s during the second task stalls the
run. Without the restart, the run succeeds.

**Cause:** After a restart, takeover or handover, all of a worker's tasks in that round count as retries. A retry
postpones a stall only while it advances, so the timeout has already expired when the outage begins.

**Status:** open. The [records of attempts](restart-resets-attempt-count.md) omit a first attempt of under 5 s, so a task
without a record may have been begun. Treating it as new was rejected on paper, because a stall would then be late by the
time of the restart.

**Attempts:** Two were simulated on 60 restarted runs with tasks of 60 to 200 s. Half had an outage of 30 s, which stalls
10 of them today. The others had a lasting fault, and no version reported their stall late.

- An attempt without an earlier record counted as new if it began within 2 s of its worker's last output. The same 10 stalled.
- Every attempt was recorded at the worker's next check, and the one that created the first record counted as new. The test
  below passed, and 5 runs stalled. 0 of 200 random histories had a violation. It is not adopted, because its PUT
  per task is missing from the planner's prediction, and its cost was not measured on real workers.

**Test:** `test_a_short_outage_late_in_a_first_attempt_causes_no_stall`, an expected failure after a restart
