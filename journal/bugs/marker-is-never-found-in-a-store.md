# `schedule.wait_for` never found its marker in a store

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `s3://` logs, every date stayed `pending`, waiting for a `_SUCCESS` file that existed.

**Cause:** The check passed the marker's key to `list_objects`, whose prefix must be a directory. obstore listed `_SUCCESS/`.
The tests had only local logs.

**Fix:** It lists the marker's directory, and a parent only if that has no marker.

**Test:** `tests/service/scheduling/test_complete_input.py::test_marker_is_found_in_a_store`
