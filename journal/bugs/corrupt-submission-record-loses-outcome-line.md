# A corrupt submission record lost an alert

**Found by:** a model that tested the nightly chain independently.

**Symptom:** With one corrupt bit in `run.json`, a refused night had no line in the log.

**Cause:** The log read that record, which has no backup, and the error ended each period.

**Fix:** The log [does not read it](outcome-log-ignores-manual-run.md).

**Test:**
`tests/service/scheduling/test_outcomes.py::test_log_has_the_outcomes_of_manual_runs_and_needs_no_submission_record`
