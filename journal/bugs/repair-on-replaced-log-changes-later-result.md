# A repair on a replaced log changed a later result

**Found by:** a model that tested the fixes of restores and repairs independently.

**Symptom:** A repair failed on a log of the same size with other labels, as it should. After the original log was
restored and the result was lost, `resume` committed another model, and `verify` passed.

**Cause:** The repair of a run that had succeeded read a log under any ETag, and trusted the committed digests to detect
other bytes. They do not cover the rows that a task sets aside. Those stayed under their write-once keys, and the next
evaluation fitted the intercept to them.

**Fix:** A worker that reads a log whose bytes have not
[reproduced the original ETag](repair-lacks-frames-and-rewritten-logs.md) stores no set-aside rows and no evaluation, and
starts only if the replayed manifests are intact. A digest of the rows that are set aside would have changed the manifests.

**Test:** `tests/service/runs/test_replaced_logs.py`
