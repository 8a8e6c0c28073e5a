# Rare events could lack whole days

**Found by:** a model that tested release 785eb06d.

**Symptom:** 40% of the converted rows had the label 0.

**Cause:** Each hour was judged alone.

**Fix:** One rule predicts the events from the rows and their delays ([design](../lost-events.md)).

**Test:** `tests/preparation/join/test_lost_events.py::test_only_streams_that_have_lost_an_interval_are_refused`
