# The mirror undid the `schedule` and `unschedule` of an earlier release

**Found by:** a model that tested the [mirror of schedules](emptied-bucket-deletes-schedules.md) with a client of 785eb06d.

**Symptom:** The command exited with 0, and the watchdog's next check restored the previous schedule.

**Cause:** That client deletes the record or writes one without a revision, which looked like an emptied or restored bucket.

**Fix:** The first bucket has a [receipt](late-write-restores-schedule.md) of each revision. If the newest is among them, the bucket has lost nothing, and its record counts.
The watchdog does not mirror such a deletion, because a bucket that is being emptied can look the same for a moment.

**Cost:** Deleting only `schedules/NAME` removes the schedule, as in 785eb06d. A later loss of the first bucket
can still undo the change of an earlier client.

**Test:** `test_edit_and_removal_of_an_earlier_release_stay` in `tests/nightly/test_schedule_mirror.py`.
