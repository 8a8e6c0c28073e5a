# Expired snapshots shuffled an Iceberg table of version 1

**Found by:** a model that tested tables independently.

**Symptom:** The same table gave another model after its old snapshots expired.

**Cause:** Version 1 has no sequence numbers, and an expired snapshot has no time, so random file names
decided.

**Earlier fix:** Snapshots are ranked by their ancestry, and expired ones by the position of their entries in the
manifests.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Until then,** it was open if a rewrite reorders the manifests, because no metadata then has the order of the commits. No fix was tried.

**Test:** `tests/service/submission/test_table_order.py`.
