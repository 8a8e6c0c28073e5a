# A chain record kept a killed submission from being pruned

**Found by:** a model that read the code.

**Symptom:** `prune --all` never deleted the uploads of a submission that had ended between its chain record and its start.

**Cause:** That record was not among the keys that a submission writes before its spec.

**Fix:** It is now.

**Test:** `test_submission_that_ends_after_its_chain_record_is_pruned` in `tests/service/submission/test_uploads.py`.
