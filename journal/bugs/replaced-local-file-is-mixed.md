# A replaced local file was read as a mixture of two versions

**Found by:** a model that tested machines and disks independently.

**Symptom:** `train` and `predict` succeeded with rows that neither version of the file had.

**Cause:** Each range opens the path again, and only the size was compared with the listing.

**Fix:** After each read, the open file must have the modification time of the listing, and also its `ctime` or
its inode. None suffices alone: a copy can preserve the first, `chmod` changes the second, and FUSE file systems
may renumber the third.

**Test:** `tests/data/sources/test_local.py`.
