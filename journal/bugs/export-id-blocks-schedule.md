# A directory with an export's id blocked the second night

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `dt=DATE/export_id=ID/`, the schedule waited for each earlier id under the next date.

**Cause:** Each directory was a series of its own, and every series of a single earlier run was expected again.

**Fix:** `index_general_series` replaces sibling directories that last for one run by `*`, so any id satisfies the date, and
a date without one is still awaited. A series that has stopped advancing is not awaited.

**Test:** `tests/service/scheduling/test_layouts.py::test_nightly_schedule_waits_exactly_for_a_missing_partition`
