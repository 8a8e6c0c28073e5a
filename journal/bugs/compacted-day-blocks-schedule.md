# A schedule waited for hours that were compacted into their day

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** After a compaction of `dt=DATE/hour=HH/` into `dt=DATE/`, no date was submitted. A new schedule on a compacted
history waited for a day whose 24 hours existed.

**Cause:** Partitions were compared by their exact length and directory.

**Fix:** A day stands for its hours that the last run had, and for others if it has replaced all of them. 24 hours stand for
their day.

The first version let 24 hours stand for the daily file of another source, which a model found. Hours that the earlier runs had
beside that file no longer do.

**Test:** `test_day_and_its_hours_stand_for_each_other` and the test after it in `tests/service/scheduling/test_layouts.py`.
