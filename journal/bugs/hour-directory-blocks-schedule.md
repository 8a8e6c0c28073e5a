# `dt=DATE/HH/` blocked an hourly schedule

**Found by:** a model that tested release 785eb06d.

**Symptom:** The second hour waited for the directory `05/` with the time 06:00.

**Cause:** A second parser of paths masked `dt=DATE` before it looked for the hour, so each hour was a series.

**Fix:** `path_times.assign_partitions` is the only parser. It masks a date together with its hour.

**Test:** `tests/service/scheduling/test_layouts.py::test_hourly_schedule_waits_exactly_for_a_missing_partition`
