# A run that succeeded after a stall was not on the watchdog's list

**Found by:** a model that read the code.

**Symptom:** If a late result followed a recorded stall, the watchdog neither retried the run's gate nor swept its objects.

**Cause:** The watchdog removes the active markers of a stalled run, and only `resume` created a new one.

**Fix:** Whoever accepts the result of a stalled run first creates the marker of the next epoch.

**Test:** `test_result_after_a_stall_lists_the_run_for_the_watchdog_again` in `tests/service/runs/test_lifecycle.py`.
