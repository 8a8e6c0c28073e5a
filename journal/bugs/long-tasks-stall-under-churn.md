# A small fleet with long tasks stalls under churn

**Found by:** a model that reviewed the documented limits.

**Symptom:** If every invocation dies within 20 s and a task takes 14 s, 1 of 10 runs with one worker and 5 of 10 with
two stall (simulated).

**Cause:** Each attempt starts its task again and most die before its end, so a task reaches `max_attempt_count` or the
stall timeout.

**Status:** open. [Leases and replacements by the watchdog](../churn.md#small-fleets) made it less frequent.

**Test:** `tests/simulation/test_churn.py::test_two_workers_that_die_within_20_seconds_finish_tasks_of_14_seconds` is
expected to fail.
