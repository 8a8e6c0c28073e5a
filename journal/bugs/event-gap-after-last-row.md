# A gap after the last row was accepted

**Found by:** a model that tested release 785eb06d.

**Symptom:** A third of the conversions within the rows' windows were lost.

**Cause:** Only hours with a selected row were tested.

**Fix:** One rule predicts the events from the rows and their delays ([design](../lost-events.md)).

**Test:** `tests/preparation/join/test_lost_events.py::test_a_gap_after_the_last_selected_row_is_refused`
