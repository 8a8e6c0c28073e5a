# Unapproved trial hides failed night

**Found by:** a model that fixed related bugs.

**Symptom:** A refused or failed night is repeated with `registry.require_approval`.
`schedules --check` exits with 0, though no new model is served.

**Cause:** `awaiting_approval` counts as a good outcome.

**Fix:** A run that awaits approval is left out of a date that has an earlier bad outcome or a failing submission. An earlier
change was undone because two tests required the good outcome. They described the bug, and now require the failure.

**Test:** `tests/service/scheduling/test_outcomes.py::test_failure_stays_until_its_repetition_is_approved`.
