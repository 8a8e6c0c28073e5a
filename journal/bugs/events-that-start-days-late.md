# Events that started days late were accepted

**Found by:** a model that tested release 785eb06d.

**Symptom:** Closed rows had 2,756 of 17,544 conversions.

**Cause:** Within the first window, the highest count so far limited the expected one.

**Fix:** One rule predicts the events from the rows and their delays ([design](../lost-events.md)).

**Test:** `tests/preparation/join/test_lost_events.py::test_only_streams_that_have_lost_an_interval_are_refused`
