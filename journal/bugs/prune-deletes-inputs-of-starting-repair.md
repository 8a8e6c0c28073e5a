# `prune` deleted the uploads of a starting repair

**Found by:** a model that tested concurrent commands independently.

**Symptom:** `resume` failed with "the file was deleted during the run" if `prune` ran during its uploads.

**Cause:** The replay's control record, which protects the copies, follows the uploads. It cannot precede them,
because the watchdog would start workers during a long upload.

**Fix:** `resume` checks all copies again after the last upload, for one more HEAD each. A deletion between that
check and the record still fails the repair. Nothing is lost then, and another `resume` succeeds.

**Test:** `tests/service/runs/test_repair_inputs.py::test_repair_uploads_again_what_a_concurrent_prune_has_deleted`

For the open case, `test_repair_survives_a_prune_after_its_last_upload` is expected to fail.
