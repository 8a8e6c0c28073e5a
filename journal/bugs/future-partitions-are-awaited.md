# A run in the daytime made the nights wait for future partitions

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `clicks/dt={date-16..date}`, each night waited until 23:00 for the hours that a backfill had listed.

**Cause:** Partitions after the date were ignored only for paths without a template.

**Fix:** Only partitions that end by the due time are compared, and the one that a template names for the date itself.

**Test:** `tests/service/scheduling/test_layouts.py::test_hours_after_the_due_time_are_not_awaited`
