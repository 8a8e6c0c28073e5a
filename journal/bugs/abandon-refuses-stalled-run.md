# `prune --abandon` refused a stalled run

**Found by:** a model that tested the operator's commands independently.

**Symptom:** After Ctrl-C had stopped the emulator, `status` said `stalled`, and `prune --abandon` said "run
is running".

**Cause:** It read only the control record, which nobody could update.

**Fix:** It accepts the stall that `status` derives, provided that no later control record follows.

**Test:** `tests/service/maintenance/test_pruning.py::test_run_is_abandoned_once_its_status_is_stalled`
