# The outcome log ignored manual runs

**Found by:** a model that tested the nightly chain independently.

**Symptom:** A date that `train --date` had promoted was logged only as `missing`.

**Cause:** The log derived outcomes by itself, from the submitted run alone. It also logged each kind of
outcome once, so a second stall had no line.

**Fix:** It calls `describe_dates`, like `schedules`. A date stays open until it is `promoted` or `succeeded`,
and a line is repeated for another run or launch. The watchdog thus reads the job's recent runs every minute
while one of the last two dates is open.

**Test:**
`tests/service/scheduling/test_outcomes.py::test_log_has_the_outcomes_of_manual_runs_and_needs_no_submission_record`
and `test_log_repeats_an_outcome_that_follows_a_resume`
