# Expired snapshots shuffled an Iceberg table of version 1

**Found by:** a model that tested tables independently.

**Symptom:** The same table gave another model after its old snapshots expired.

**Cause:** Version 1 has no sequence numbers, and an expired snapshot has no time, so random file names
decided.

**Fix:** Snapshots are ranked by their ancestry, and expired ones by the position of their entries in the
manifests.

**Status:** open if a rewrite reorders the manifests, because no metadata then has the order of the commits. No fix was tried.

**Test:** `test_iceberg_version_1_keeps_its_order_after_snapshots_expire` in
`tests/service/submission/test_table_selection.py`.
`test_iceberg_version_1_keeps_its_order_after_expiry_and_reordered_manifests` is expected to fail.
