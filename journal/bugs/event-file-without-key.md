# A JSON file of events without the key was refused

**Found by:** a model that tested release 785eb06d.

**Symptom:** A quiet hour with only organic conversions refuses the job, and the error names `optional_columns`, which events
lack.

**Cause:** No record has the key, as after a rename.

**Fix:** `data.optional_columns` applies to the key of events too, as the error says. Accepting such a file by default was
rejected, because one of several writers may have renamed the key. A key of the events' filter still cannot be optional.

**Test:** `tests/preparation/join/test_join_refusals.py::test_a_json_file_of_events_may_lack_an_optional_key`
