# A rolled-back date looked missed once its run was deleted

**Found by:** a model that tested the operator's tools independently.

**Symptom:** `schedules` showed such a date of `train --date` without a run, which invites training it again.

**Cause:** Without the run, only the served lineage was consulted.

**Fix:** The entries that rollbacks skip among the last 28 count too, at one GET each.

**Test:** `tests/service/scheduling/test_outcomes.py::test_date_stays_rolled_back_after_its_run_is_deleted`.
