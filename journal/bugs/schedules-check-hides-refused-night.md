# A trial run hid a refused night

**Found by:** a model that tested the nightly chain independently.

**Symptom:** After a run of the date without `[registry]`, the outcome was `succeeded`, and `--check` exited
with 0.

**Cause:** Every run with the job's name counted, and its own settings decided whether it needed the gate.

**Fix:** If the scheduled job has a registry, only runs with one count.

**Test:** `tests/service/scheduling/test_outcomes.py::test_trial_without_the_registry_does_not_hide_a_refusal`
