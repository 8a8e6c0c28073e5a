# The first scheduled run did not wait for missing partitions

**Found by:** the model that built the wait for partitions.

**Symptom:** A schedule without an earlier run trained on a partial day.

**Cause:** Only earlier runs defined the usual partitions.

**Fix:** The partitions that the job's paths and ranges select for the last 7 dates take their place. That costs up to 7 more
listings of dated paths for that date. Logs without dated paths, and a partition that is still written without
`schedule.wait_for`, remain open: no listing shows either.

**Test:** `tests/service/scheduling/test_layouts.py::test_nightly_schedule_waits_exactly_for_a_missing_partition`
