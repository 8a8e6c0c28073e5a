# A JSON file of events without the key is refused

**Found by:** a model that tested release 785eb06d.

**Symptom:** A quiet hour with only organic conversions refuses the job, and the error names `optional_columns`, which events
lack.

**Cause:** No record has the key, as after a rename.

**Status:** open.

**Test:** `tests/data/join/test_join_refusals.py::test_a_json_file_whose_events_have_no_key_is_accepted`
