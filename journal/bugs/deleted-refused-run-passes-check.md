# A deleted run lost its logged refusal until the date was overdue

**Found by:** a model that tested the outcomes of schedules.

**Symptom:** After a refused run was deleted, `schedules --check` exited with 0 until `schedule.max_delay_seconds` had passed.

**Cause:** Only an overdue date read the logged outcomes.

**Fix:** Each date without a run reads them.

**Cost:** One LIST for each check of such a date.

**Test:** `test_deleted_run_keeps_its_logged_refusal` in `tests/service/scheduling/test_outcomes.py`.
