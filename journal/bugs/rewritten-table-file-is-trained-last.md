# A rewritten old file of a table was trained last

**Found by:** a model that reproduced the known limits independently.

**Symptom:** Deleting one old row of an unpartitioned table lowered the AUC from 0.790 to 0.732 under drift
(measured).

**Cause:** Without a time partition, files were ordered by the time at which they were written.

**Fix:** In such a table, a column follows time if two thirds of the files lie entirely above an
earlier one in it. A file then moves before the first that lies entirely above it. An integer column also
needs large values and disjoint ranges, so that an hour of the day does not count. Tracing rewrites through the log was not
built: it does not say which removed file an added one replaces, and a checkpoint drops it. A table without
such a column still trains a rewritten file last.

**Test:** `test_rewritten_file_keeps_its_position_if_a_column_follows_time` in
`tests/service/preparation/test_table_selection.py`.

For the open case, `test_rewritten_file_keeps_its_position_without_a_time_column` in
`tests/service/preparation/test_incomplete_dates.py` is expected to fail.
