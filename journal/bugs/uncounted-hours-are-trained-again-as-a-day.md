# A compacted day of an earlier release was trained again despite skip

**Found by:** a model that trained the first nights of `tests/nightly/test_rewritten_chains.py` with the releases 64e03f7 and
a154f47. It showed in 2 of 60 histories.

**Symptom:** Without `data.time`, hourly directories that an earlier release had trained were compacted into their day. With
`late_rows = "skip"`, that file was trained again.

**Cause:** Only the hours that had files lacked counts. The day's file was compared with the other hours, whose count is 0, and
so looked new.

**Fix:** Without `data.time`, a day with an uncounted hour has no counts.

**Test:** `test_compaction_of_uncounted_hours_into_their_day_is_skipped` in `tests/nightly/test_late_rows.py`.
