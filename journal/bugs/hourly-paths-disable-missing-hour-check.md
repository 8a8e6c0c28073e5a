# Hourly paths disabled the check for lost events

**Found by:** a model that tested release 785eb06d.

**Symptom:** A day of times in another unit was accepted in hourly files.

**Cause:** Any file exempted the hour of its path.

**Fix:** Only a file without records does.

**Test:** `tests/preparation/join/test_join_refusals.py::test_only_an_empty_file_declares_an_hour_without_events`
