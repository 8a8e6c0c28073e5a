# A first attempt counts as a retry, and a short outage stalls its run

**Found by:** a model that simulated tasks which outlast the stall timeout.

**Symptom:** A worker with two tasks of 200 s is restarted after 3 s. An outage of 30 s during the second task stalls the
run. Without the restart, the run succeeds.

**Cause:** After a restart, takeover or handover, all of a worker's tasks in that round count as retries. A retry
postpones a stall only while it advances, so the timeout has already expired when the outage begins.

**Status:** open. The [records of attempts](restart-resets-attempt-count.md) omit a first attempt of under 5 s, so a task
without a record may have been begun. Treating it as new was rejected on paper, because a stall would then be late by the
time of the restart. Recording every attempt would cost a PUT per task, and was not tried.

**Test:** `test_a_short_outage_late_in_a_first_attempt_causes_no_stall`, an expected failure after a restart
