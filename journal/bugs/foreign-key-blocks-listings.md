# One foreign key blocked `list` and `schedules`

**Found by:** a model that tested the operator's commands independently.

**Symptom:** With `index/.DS_Store` and `schedules/.DS_Store`, both commands exited with 2.

**Cause:** Every key under these prefixes was taken for a run id or a job name.

**Fix:** Keys of another form are ignored.

**Test:** `tests/service/maintenance/test_pruning.py::test_listings_ignore_the_other_objects_of_a_bucket`
