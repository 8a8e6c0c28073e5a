# Exact Snowflake ids counted as rounded

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** A filter that selected a server whose sequence is always 0 was refused.

**Cause:** The selected rows were compared with the events of all rows.

**Fix:** Rows are refused only if they also have as few matches as rounded ids would.

**Test:** `tests/preparation/join/test_lost_events.py::test_snowflake_ids_are_refused_only_if_they_are_rounded`
