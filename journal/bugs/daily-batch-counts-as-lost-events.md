# The time between daily imports counted as lost events

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** Conversions with the time of an import, whose start varies, were refused.

**Cause:** An interval of over 24 hours covered the other days' imports, and only one adjacent bin was subtracted.

**Fix:** An isolated batch at either end explains up to twice its size.

**Test:** `tests/preparation/join/test_lost_events.py::test_events_with_the_time_of_a_daily_import_are_accepted`
