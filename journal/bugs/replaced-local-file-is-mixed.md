# A replaced local file was read as a mixture of two versions

**Found by:** a model that tested machines and disks independently.

**Symptom:** `train` and `predict` succeeded with rows that neither version of the file had.

**Cause:** Each range opens the path again, and only the size was compared with the listing.

**Fix:** After each read, the open file's `ctime` must equal that of the listing. The inode was rejected
because FUSE file systems may renumber it, and the modification time because a copy can preserve it. So
`chmod` or a new hard link during the read also stops the command.

**Test:** `tests/data/files/test_local.py`.
