# An empty object that is named like a partition is refused

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** With one object for each day, the empty object `dt=2026-03-04` gives "no input file matches".

**Cause:** It counts as the marker of a directory.

**Fix:** The file of a day without rows and a marker without a slash have the same key and size, but the other
days differ. The object is a file if the job also selects a non-empty object that is named `dt=VALUE`. Accepting
it in every case would silently train without a day whose files are missing.

**Test:** `test_empty_object_that_is_named_like_a_partition_is_a_file_if_other_days_are` in
`tests/service/submission/test_table_selection.py`.
