# A lowered cost limit added function time that no worker used

**Found by:** a model that tested the fixes of the cost limit independently.

**Symptom:** `resume` with a lower limit stalled a run at 1 to 4% of it, if the workers' clocks were an hour behind or
the store had been restored.

**Cause:** The [estimate for a worker without an entry](lowered-cost-limit-after-kill.md) began at its claim's stated
time, and ended at a modification time of the store.

**Fix:** The estimate uses [snapshots](lowered-cost-limit-omits-requests.md) and no clock.

**Test:** `tests/service/runs/test_usage_margins.py`
