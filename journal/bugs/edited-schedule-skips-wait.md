# An edited schedule did not wait after a late night

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** The first night after an edit of the paths promoted 16 of 24 hours, if the night before had briefly waited.

**Cause:** Any stored error of the previous date counted as a wait in vain, also after that date had started.

**Fix:** Only a wait for partitions counts, and only if the date has never started.

**Test:** `test_edited_schedule_waits_although_the_previous_date_was_late` in `tests/service/scheduling/test_layouts.py`.
