# A compaction of hourly partitions into their day is refused

**Found by:** a model that tested release 785eb06d

**Symptom:** Without `data.time`, the night was refused with "+28,746 in number".

**Cause:** All rows of a day's file count in its first hour, and were compared with that hour alone.

**Fix:** Without `data.time`, whole days are compared first, and single hours only if a day differs.

**Test:** `test_hours_and_days_replace_each_other_in_another_path` in `tests/nightly/test_late_rows.py`.
