# A later `schedule.time` hid today's refusal

**Found by:** a model that tested the operator's commands independently.

**Symptom:** After the time was moved past the present, today was not listed, and `--check` exited with 0.

**Cause:** The listed dates followed from the current time of the schedule alone.

**Fix:** The next date is listed too if its scheduled run has started.

**Test:** `tests/service/scheduling/test_outcomes.py::test_later_schedule_time_keeps_a_date_that_has_started`
