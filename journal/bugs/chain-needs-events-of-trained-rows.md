# A chain needed the events of its trained rows

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** Each night was refused for an old gap, or for expired files.

**Cause:** The rows that the join reads only to find duplicates counted like new ones.

**Fix:** They show the usual rate, but cannot miss events.

**Test:** `tests/preparation/join/test_lost_events.py::test_a_chain_needs_only_the_events_of_its_new_rows`
