# On a full disk, `prune --abandon` could not free a cancelled run

**Found by:** a model that tested release 785eb06d.

**Symptom:** It retried for 30 s, and exited with "No space left on device".

**Cause:** The control record preceded every deletion.

**Fix:** If the store does not take that record, the input copies of a cancelled or stalled run are deleted first, and
the record is written again. The usual order stays, since it protects a concurrent `resume`.

**Test:** `tests/service/maintenance/test_full_store.py`.
