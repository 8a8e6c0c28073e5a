# Wrong clocks among slow conversions were refused as another time zone

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With a mean delay of 3 days, a stream was refused if 1% of its events preceded their rows by up to two days.

**Cause:** An earlier zone moves only 1% of such events before their rows for each hour, so the limit was 0.5%.

**Fix:** The owners also count the rows whose event is just too early. In the right zone, events are much more frequent just after
their rows than just before, whereas another zone moves that step. If the step is there, the limit is 5%, as for prompt clicks.
With under 20 prompt events nothing shows it, and the lower limit stays.

**Cost:** One more count in an owner's summary.

**Test:** `test_wrong_clocks_among_slow_conversions_are_told_from_a_time_zone` in `tests/preparation/join/test_lost_events.py`.
