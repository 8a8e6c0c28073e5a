# A hard link or chmod of a local file failed the job

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** A backup with `cp -al` gave "the file changed after it was listed".

**Cause:** Any change of the file's `ctime` counted.

**Fix:** A file has changed if its modification time has, or both its `ctime` and its inode. An overwrite in
place that keeps the size and restores the exact modification time is not detected.

**Test:** `test_file_with_new_permissions_and_links_is_read` in `tests/data/files/test_local.py`.
