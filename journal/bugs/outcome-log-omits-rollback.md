# The outcome log omits a rollback

**Found by:** a model that fixed a related bug.

**Symptom:** A date that was logged as `promoted` gets no line when it is rolled back.

**Cause:** The watchdog stops reading a date after a final outcome.

**Fix:** A date is closed only as of the registry's last number, so any new entry makes the watchdog read it once
more. The marker of `promoted` or `rolled_back` counts the lines of the other outcome, so each change gets a line. This
costs three listings per minute for each schedule with a registry, or $0.65 a month (computed at list prices).

**Test:** `tests/service/scheduling/test_outcomes.py::test_log_has_the_rollback_of_a_promoted_date`
