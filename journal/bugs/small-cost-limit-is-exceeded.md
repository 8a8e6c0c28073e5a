# A cost limit that cannot hold is accepted

**Found by:** a model that reproduced the documented limits

**Symptom:** With `max_cost_usd = 0.0003` and kills, the bill ended at twice the limit.

**Cause:** The requests of one restart exceed the tolerance of such a limit.

**Fix:** `plan`, `train` and `resume` refuse a limit below $0.001 or 30 s of one worker, and name the lowest
one that works.

**Test:** `tests/service/test_metering.py` and `tests/service/runs/test_lifecycle.py`.
