# Late rows made `evaluate` miss hours

**Found by:** a model that tested release 785eb06d.

**Symptom:** 3 of 14 complete days were refused.

**Cause:** Hours with a few late rows and all their events dominated the median rate.

**Fix:** One rule predicts the events from the rows and their delays ([design](../lost-events.md)).

**Test:** `tests/preparation/join/test_lost_events.py::test_only_streams_that_have_lost_an_interval_are_refused`
