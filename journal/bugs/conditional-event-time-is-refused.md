# A time that chooses a JSON key with CASE was refused

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** The error named `data.optional_columns`, which has no effect on the time of events.

**Cause:** Only `coalesce` counted as a choice between keys.

**Fix:** So do `CASE`, `if` and the functions that skip null operands.

**Test:** `tests/data/join/test_join_refusals.py::test_the_time_of_json_events_may_choose_between_two_keys`
