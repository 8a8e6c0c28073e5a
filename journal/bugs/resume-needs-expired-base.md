# A warm start needed its base after its first version

**Found by:** a model that tested upgrades, backups and restores independently.

**Symptom:** A run at version 2 stalled with "has no run BASE" once a lifecycle rule had deleted the base.

**Cause:** Every worker opened the base at its start, although only round 1 reads it.

**Fix:** `StoredBaseVersion` opens the base at its first read.

**Test:** `tests/service/test_copied_store.py::test_stalled_run_resumes_in_a_copy[base]`
