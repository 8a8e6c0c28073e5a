# `..` or a restore hid repeated rows from a warm start

**Found by:** a model that tested the nightly chain independently.

**Symptom:** A date range continued from a model that had trained on most of its files, if its path had `..`,
or if the logs had been restored with other ETags.

**Cause:** Files were compared by their literal names and their ETags.

**Fix:** Names are normalized. The ETag decides only if the job names exactly the base's files, and otherwise
the name and the size do.

**Test:** `tests/nightly/test_shared_files.py`
