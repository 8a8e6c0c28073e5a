# A backup from before the upgrade undid a later change of a schedule

**Found by:** a model that copied a backup of 785eb06d over the first bucket without deleting other objects.

**Symptom:** The edit or removal was undone, and the watchdog then overwrote the mirror.

**Cause:** A record without a revision beside the newest receipt counted as an [edit by an earlier client](mirror-undoes-earlier-client.md).

**Fix:** The first change stores the record that it replaces as the receipt of revision 0. A record with those bytes is no edit.

**Cost:** The store cannot tell a restore from an earlier client that writes exactly those bytes again, so that write is undone.
A backup with another record without a revision still counts as an edit, unless the bucket is emptied first.

**Test:** `test_backup_of_an_earlier_release_is_copied_over_the_bucket` in `tests/nightly/test_schedule_mirror.py`.
