# A campaign's peak counted as a missing hour

**Found by:** a model that tested release 785eb06d.

**Symptom:** A complete stream was refused for 2,059 events where 52,113 were expected.

**Cause:** The selected rows were multiplied by a ratio of all events.

**Fix:** One rule predicts the events from the rows and their delays ([design](../lost-events.md)).

**Test:** `tests/preparation/join/test_lost_events.py::test_a_small_campaign_with_a_peak_is_refused_only_for_a_lost_hour`
