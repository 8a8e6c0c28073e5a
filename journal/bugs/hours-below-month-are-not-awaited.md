# Hours below a month's directory were never awaited

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `2026-03/2026-03-01/05/`, a night trained on a day that lacked hours.

**Cause:** `2026-03/20` matched as the date, and no hour followed it.

**Fix:** The hour is the number after the day that the path states.

**Test:** `tests/service/scheduling/test_layouts.py::test_nightly_schedule_waits_exactly_for_a_missing_partition`
