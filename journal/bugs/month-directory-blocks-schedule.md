# A month's directory blocked the schedule from the first of the next month

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `2026/12/clicks-20261231.parquet`, the schedule waited for `2026/12/` with a date in January.

**Cause:** Only full dates and time partitions were masked in a series.

**Fix:** Sibling directories that never have the same time are one series, whatever their notation.

**Test:** `tests/service/scheduling/test_layouts.py::test_nightly_schedule_waits_exactly_for_a_missing_partition`
