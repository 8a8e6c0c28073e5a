# One large checkpoint takes the bill above a small cost limit

**Found by:** a model that tested release 785eb06d.

**Symptom:** Without a fault, a checkpoint of 580 MB took the bill to 1.33 times a limit of about $0.001 (measured). The
simulator gives up to 1.42 there, and at most 1.04 from $0.0015 (simulated, one worker).

**Cause:** `StoreClient.create` meters the bytes after the write, and the fleet stops at 96% of the limit whatever the
size of a checkpoint.

**Status:** open, and no fix was tried. Reserving a write's price before it starts could stop a run below 0.8 times such
a limit, so the smallest accepted limit probably has to grow with the checkpoint.

**Test:** `test_a_small_cost_limit_holds_with_large_checkpoints` in `tests/simulation/test_metering.py`, which is expected
to fail.
