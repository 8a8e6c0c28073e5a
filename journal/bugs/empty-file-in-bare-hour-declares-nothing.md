# An empty file of events declared no hour under `2026/03/02/06/`

**Found by:** a model that reviewed the check for lost events.

**Symptom:** The refusal asks for an empty file whose path states the hour. It persisted unless that path had a key such as `hour=06`.

**Cause:** `list_empty_hours` used the rows' default times, for which a bare number is no hour.

**Fix:** A file named `empty` also has the hour of its partition. Other empty files do not, since that number may be a writer's.

**Cost:** None.

**Test:** `test_only_a_file_named_empty_declares_an_hour_that_is_a_bare_number` in `tests/preparation/join/test_lost_events.py`.
