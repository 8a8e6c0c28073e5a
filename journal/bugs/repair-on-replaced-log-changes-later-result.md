# A repair on a replaced log changed a later result

**Found by:** a model that tested the fixes of restores and repairs independently.

**Symptom:** A repair failed on a log of the same size with other labels, as it should. After the original log was
restored and the result was lost, `resume` committed another model, and `verify` passed.

**Cause:** The repair of a run that had succeeded read a log under any ETag, and trusted the committed digests to detect
other bytes. They do not cover the rows that a task sets aside. Those stayed under their write-once keys, and the next
evaluation fitted the intercept to them.

**Fix:** That exception is deleted. Every run reads a log under another ETag only after its bytes have
[reproduced the original one](repair-lacks-frames-and-rewritten-logs.md). A digest of the rows that are set aside would
have changed the manifests. The cost is that a run cannot be repaired from a rewritten log whose original ETag is opaque.

**Test:** `tests/service/runs/test_replaced_logs.py`
