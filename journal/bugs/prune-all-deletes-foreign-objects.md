# `prune --all` deleted a user's objects

**Found by:** a model that tested the operator's commands independently.

**Symptom:** `index/catalog.json` in the store's first bucket was deleted without a message.

**Cause:** Every key under `index/` counted as the marker of a deleted run, and any old
`runs/NAME/inputs/FILE` as an upload.

**Fix:** Only keys with an id of the form that submissions create count.

**Test:** `tests/service/submission/test_uploads.py::test_prune_all_ignores_the_other_objects_of_a_bucket`
