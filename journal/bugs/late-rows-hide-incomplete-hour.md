# Late rows hid an incomplete hour from the gate

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** An hour with 5% of its rows was promoted beside a late file.

**Cause:** The rows of all hours were compared with the usual rows of the new one.

**Fix:** Only the new hours count.

**Test:** `test_late_rows_do_not_count_for_the_new_hour` in `tests/service/scheduling/test_hourly.py`.
