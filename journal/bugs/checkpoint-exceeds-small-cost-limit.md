# One large checkpoint takes the bill above a small cost limit

**Found by:** a model that tested release 785eb06d.

**Symptom:** Without a fault, a checkpoint of 580 MB took the bill to 1.33 times a limit of about $0.001 (measured). The
simulator gives up to 1.42 there, and at most 1.04 from $0.0015 (simulated, one worker).

**Cause:** `StoreClient.create` meters the bytes after the write, and the fleet stops at 96% of the limit whatever the
size of a checkpoint.

**Fix:** `plan`, a submission and a `resume` that lowers the limit refuse a limit below the storage price of ten checkpoints, as they
refuse one below 30 s of a worker. Six were tried first, and gave 1.31 times the limit when a second checkpoint began before the
fleet had stopped (simulated). Reserving a write's price was rejected, because it stops a run below 0.8 times such a limit.

**Cost:** The smallest limit is $0.0043 for a checkpoint of 600 MB, and $0.05 for 7 GB (computed).

**Test:** `test_a_small_cost_limit_holds_with_large_checkpoints` in `tests/simulation/test_metering.py`. It now takes the 12 smallest
accepted limits, and checks the lower bound too.
