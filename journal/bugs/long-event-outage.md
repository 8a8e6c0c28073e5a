# A long outage of events was accepted

**Found by:** a model that tested release 785eb06d.

**Symptom:** 40 of 72 hours were missing, although two were refused.

**Cause:** The usual rate was a median that included the missing hours.

**Fix:** One rule predicts the events from the rows and their delays ([design](../lost-events.md)).

**Test:** `tests/preparation/join/test_lost_events.py::test_only_streams_that_have_lost_an_interval_are_refused`
