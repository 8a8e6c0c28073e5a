# The outcome log omits a rollback

**Found by:** a model that fixed a related bug.

**Symptom:** A date that was logged as `promoted` gets no line when it is rolled back.

**Cause:** The watchdog stops reading a date after a final outcome.

**Status:** open. No fix was tried. `schedules --check` reports the rollback.

**Test:** `tests/service/scheduling/test_outcomes.py::test_log_has_the_rollback_of_a_promoted_date`, expected to
fail.
