# `train` gives no result if the emulator is killed

**Found by:** a model that checked recorded histories of clients independently.

**Symptom:** `train` exited with 1 and without the run id.

**Cause:** The wait for the workers' exits raised the emulator's error after the stall had been derived.

**Fix:** The same as for [invoke-outage-discards-result](invoke-outage-discards-result.md).

**Test:** `tests/service/test_client_outcomes.py`
