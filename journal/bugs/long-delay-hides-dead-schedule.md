# `schedules --check` passed for a dead hourly schedule with a long delay

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `max_delay_seconds = 86400`, no date had an outcome after three days without a watchdog.

**Cause:** None of the last 14 hours was old enough to be `missing`.

**Fix:** The listed dates always reach beyond the delay.

**Test:** `tests/service/scheduling/test_hourly.py::test_dead_schedule_needs_attention_with_a_long_delay`
