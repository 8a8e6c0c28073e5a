# A new schedule waits for partitions that have rows on some days only

**Found by:** a model that tested the fixes after release 785eb06d, which has the bug too.

**Symptom:** With `dt=DATE/country=NAME/` and 30 small countries that have rows on half of the days, the second night waits for
those that had rows a day earlier.

**Cause:** `list_sparse_series` exempts only streams of events, so every partition of a single earlier run counts as usual.

**Status:** open. The [wait ends](wait-for-partitions-never-ends.md) after two dates, which get no run. Exempting sparse series of
rows was not tried. `schedule.wait_for_partitions = false` avoids the wait.

**Test:** `tests/service/scheduling/test_sparse_partitions.py`, whose sparse case is expected to fail.
