# On AWS, the reported bill omitted the gate

**Found by:** a model that tested release 785eb06d.

**Symptom:** The bill of a registry job was 0.66 times the actual one.

**Cause:** The gate's functions stored neither a report nor a usage entry.

**Fix:** Each stores its usage when it exits, with one PUT. The amount in the key is 0, because the cost limit reserves
the gate's cost from the start.

**Test:** `test_bill_includes_the_gate_which_the_limit_has_already_reserved` in `tests/service/test_gate_cost.py`.
