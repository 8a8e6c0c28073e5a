# A run with an open verdict cannot be discarded

**Found by:** a model that fixed a related bug.

**Symptom:** Once the cause of the open verdict is gone, the watchdog may promote a run that the operator has
given up.

**Cause:** No command writes a final refusal.

**Fix:** `prune --abandon` writes a refusal as the run's next verdict. That key is write-once, so it either precedes a
concurrent gate's verdict or reports that nothing was abandoned.

**Test:** `tests/nightly/test_transient_errors.py::test_abandoned_run_is_promoted_only_if_its_gate_has_decided_first`
