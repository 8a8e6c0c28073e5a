# A campaign with a low rate counted as lost events

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** A complete stream was refused when the selected advertiser changed its format.

**Cause:** Only the matches of the selected rows were compared.

**Fix:** The usual events of the other rows show that the interval is complete ([design](../lost-events.md)).

**Test:** `tests/preparation/join/test_lost_events.py::test_a_campaign_whose_rate_falls_is_accepted`
