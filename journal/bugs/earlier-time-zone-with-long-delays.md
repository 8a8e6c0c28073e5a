# Long delays hid an earlier time zone

**Found by:** a model that tested release 785eb06d.

**Symptom:** A fifth of the conversions preceded their rows by hours, and were lost.

**Cause:** The check needed a quarter of the matched rows.

**Fix:** Early events within a zone's distance are compared with the prompt ones, all of which a zone would move. Wrong clocks
of 2.5% of the events still pass. A later zone looks like a delay.

**Test:** `tests/preparation/join/test_lost_events.py::test_long_delays_do_not_hide_an_earlier_time_zone`
