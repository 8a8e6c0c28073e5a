# A restore changed the order and the durations of runs

**Found by:** a model that tested upgrades, backups and restores independently.

**Symptom:** `list` was in the order of the restore, and `wall_seconds` ended at it.

**Cause:** Both came from `Last-Modified`.

**Fix:** Runs are ordered by the time in their ids. The store's time of the result corrects a worker's clock
only if the store's time of the spec agrees with the spec.

**Test:** `tests/service/test_copied_store.py::test_restore_keeps_the_order_and_the_durations_of_runs`
