# Late events hid a lost hour under a filter

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** An hour was accepted if 5% of its events remained.

**Cause:** The test on the events of all rows needed an interval without any.

**Fix:** It allows a tenth, like the test on matches.

**Test:** `tests/preparation/join/test_lost_events.py::test_late_events_do_not_hide_a_gap_under_a_filter`
