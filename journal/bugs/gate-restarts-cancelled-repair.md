# The gate restarted a cancelled repair

**Found by:** a model that reviewed the fixes of the registry independently.

**Symptom:** After `cancel` had stopped the replay of a damaged candidate, the next attempt of its gate started
workers again.

**Cause:** The gate repairs a candidate like `resume`, which also continues a cancelled run.

**Fix:** After a cancellation, the gate leaves the verdict open. `resume` and `registry promote` restart the repair.

**Test:** `tests/nightly/test_superseded_verdicts.py::test_gate_does_not_restart_a_cancelled_repair`
