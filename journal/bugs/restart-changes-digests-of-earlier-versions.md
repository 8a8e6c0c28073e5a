# After a restart, a version of the first training had two digests

**Found by:** a model that tested release 785eb06d.

**Symptom:** `ModelVersion.compute_digest` changed once a later manifest had been read.

**Cause:** The bias follows from the input's summary, which the restart revises in the shared `Run`.

**Fix:** `Run.select_stage` gives the inputs of the version's own stage, for the digest and for repeated merges.
A warm start from the last version before a restart had the same mistake, and selects that stage too.

**Test:** `test_version_has_one_digest_before_and_after_the_restart` in `tests/service/test_restarted_run.py`.
