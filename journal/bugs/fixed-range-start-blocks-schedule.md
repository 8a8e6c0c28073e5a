# A range with a fixed start failed a new schedule

**Found by:** a model that tested the waits. Release 785eb06d did not have the bug.

**Symptom:** With `train_range = ["2027-01-05", "{date-1}"]`, the first dates failed on complete logs, because a range "is empty".

**Cause:** The wait expands the job for the dates before its first run, on which that range ends before it starts.

**Fix:** Such a date has no partitions.

**Test:** `test_range_with_a_fixed_start_waits_exactly_from_its_first_date` in `tests/service/scheduling/test_layouts.py`.
