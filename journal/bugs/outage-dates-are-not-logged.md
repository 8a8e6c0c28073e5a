# An outage of two dates logged only the second

**Found by:** the model that ran the scripted month.

**Symptom:** The first date produced no alert line.

**Cause:** The watchdog looked only at the last two due dates.

**Fix:** It goes back to the last date with a logged outcome, or to the time at which the schedule was stored. That costs one
more listing in each check.

**Test:** `tests/service/scheduling/test_outcomes.py::test_log_has_each_date_of_an_outage_once`
