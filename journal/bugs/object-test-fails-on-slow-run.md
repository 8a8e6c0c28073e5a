# The test of every object fails if its run is slow

**Found by:** a model that ran the test suite under load.

**Symptom:** `test_each_object_of_a_promoted_run_is_verified_and_repaired` listed `runs/RUN/clock` as unreported.

**Cause:** The test requires `verify` to report each listed key that is not declared unneeded. Only a slow run has `clock`,
`queued` and `silent-worker`. They are empty, and nothing reads them once the run has ended, but the test did not declare them.

**Fix:** The test declares those three keys.

**Test:** `tests/service/maintenance/test_every_object.py`
