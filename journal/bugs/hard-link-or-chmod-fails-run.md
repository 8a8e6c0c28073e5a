# A hard link or chmod of a local file failed the job

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** A backup with `cp -al` gave "the file changed after it was listed".

**Cause:** Any change of the file's `ctime` counted.

**Fix:** A file has changed if its modification time has, or both its `ctime` and its inode.

**Status:** open for an overwrite in place that keeps the size and restores the exact modification time. Like `chmod`, it
changes only the `ctime`, and the rule that detected it had the symptom above.

**Test:** `test_file_with_new_permissions_and_links_is_read` in `tests/data/sources/test_local.py`.
`test_overwrite_that_restores_the_modification_time_is_an_error` is expected to fail.
