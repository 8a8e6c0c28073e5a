# The first scheduled run did not wait for missing partitions

**Found by:** the model that built the wait for partitions.

**Symptom:** A schedule without an earlier run trained on a partial day.

**Cause:** Only earlier runs defined the usual partitions.

**Fix:** The partitions that the job's paths and ranges select for the last 7 dates take their place. That costs up to 7 more
listings of dated paths for that date. Logs without dated paths, and a partition that is still written without
`schedule.wait_for`, remain open: no listing shows either.

No fix exists for those two. A writer that has paused after 16 of 24 files leaves the same names, bytes and modification times
as one that has finished a quiet day, so any rule either starts on the first or waits for ever on the second. Waiting for a
period without writes fails on the pause, and delays every night on a directory that is written all the time. Only the writer
knows, and `schedule.wait_for` reads its marker. The gate refuses a night below `registry.min_row_ratio`, and with
`data.train_range` the next night trains the rest.

**Test:** `tests/service/scheduling/test_layouts.py::test_nightly_schedule_waits_exactly_for_a_missing_partition`

In that file, `test_partition_that_is_still_written_is_awaited` and `test_missing_file_with_an_undated_path_is_awaited` are expected to fail.
