# Adding `[registry]` made earlier nights `missing`

**Found by:** a model that tested the fixes of the store and the registry independently.

**Symptom:** After a scheduled job gained a registry, its succeeded night was `missing`, and `--check` exited
with 4.

**Cause:** The [fix for trials](schedules-check-hides-refused-night.md) dropped every run without a registry.

**Fix:** The run that a date's submission record names always counts.

**Test:**
`tests/service/scheduling/test_outcomes.py::test_scheduled_run_counts_after_the_job_has_gained_a_registry`
