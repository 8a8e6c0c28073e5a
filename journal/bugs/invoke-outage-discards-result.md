# An outage of the function service discards a result

**Found by:** a model that tested the emulator and its machines independently.

**Symptom:** `train` exited with 1 and no result for a run that had succeeded. `status` and `list` failed
too.

**Cause:** Three of the callers of the emulator's reports did not handle an outage.

**Fix:** The platform returns no fleet report during an outage, like the AWS platform at any time, and
one function adds the bill if it is available.

**Test:** `tests/service/test_client_outcomes.py`
