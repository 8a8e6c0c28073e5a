# Events without a key counted as present

**Found by:** a model that tested release 785eb06d.

**Symptom:** A null key column, or a key that was renamed within a JSON file, turned its hours into negative rows.

**Cause:** Such events counted toward their hour.

**Fix:** One rule predicts the events from the rows and their delays ([design](../lost-events.md)). It counts matches, and also
finds rows that have lost their ids.

**Test:** `tests/preparation/join/test_lost_events.py::test_only_streams_that_have_lost_an_interval_are_refused`
