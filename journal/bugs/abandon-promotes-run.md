# `prune --abandon` promoted a run

**Found by:** a model that tested release 785eb06d.

**Symptom:** If the gate had died between its passing verdict and the entry, the command created that entry.

**Cause:** It followed the stored verdict like any other caller.

**Fix:** It stores a refusal as the next verdict, and no caller creates the entry of a verdict that has a successor. If a
live gate was already writing the entry, that stands, and the outcome reads as promoted.

**Test:** `tests/nightly/test_registry_history.py::test_abandoned_run_is_served_only_if_its_outcome_says_so`
