# Emptying the first bucket deletes all schedules

**Found by** a model, while it mirrored the registry.

**Symptom.** After the first of several buckets was emptied, nightly training stopped without an error. After it was restored to
an older state, an edit of a schedule was undone, and a removed schedule trained again.

**Cause.** A schedule was one object in the first bucket, and its removal was the absence of that object.

**Fix.** The second bucket has a mirror. Each write has a `revision`, a removal is a record too, and the higher revision counts.
The watchdog overwrites the other copy before it uses a schedule, which also mirrors the schedules of earlier releases. The `started`
marker of a date is mirrored too, since the restored schedule would otherwise train a date again whose run left no registry entry.

| Option | Outcome |
| --- | --- |
| The first bucket's copy counts whenever it exists | Not built. A restore to an older state undoes edits and removals |
| Delete both copies on removal | Not built. A restore of either bucket revives the schedule |
| A counter as the revision | Not built. A writer that cannot read a copy could stay below it. The revision is the time in milliseconds, or the last revision plus 1 if that is higher |
| The suffix `.mirror`, as in the registry | Not built. Stores that share a second bucket would adopt each other's schedules. The key names the first bucket instead, so a first bucket with a new name gets no schedule from the mirror |

**Test.** `tests/nightly/test_schedule_mirror.py` compares random edits, removals and restores under skewed clocks with a dictionary.

**Cost.** With several buckets, the watchdog makes one more LIST a minute, and 4 more GETs or HEADs for each schedule: $0.01 a day
for one schedule (computed at list prices). A removed name keeps its record, and costs up to 4 GETs a minute. A second bucket that
does not answer delays a submission by up to 30 s, and makes `schedule` and `unschedule` fail after they have changed the first bucket.
That failure is kept, because a confirmed change must survive the loss of a bucket, and its message says that the change is in effect.
The writes of an earlier release need a [receipt](mirror-undoes-earlier-client.md).
