# A corrected day of a table was trained last

**Found by:** a model that tested the fixes of file order independently.

**Symptom:** After the first of ten days was written again, the holdout's AUC fell from 0.80 to 0.20.

**Cause:** An appended file was never moved by its statistics, and PyIceberg overwrites by a delete and an append.

**Earlier fix:** A file that precedes an earlier one in a time column gets the position of a removed file with the same times.
This applies only if such removals explain every late file of that column, so an attribute that repeats moves nothing.

At first the statistics alone placed every file. That failed if the correction also set `updated_at`, because two columns
then followed time, and it [trusted wrong clocks](table-order-regressions.md).

**Cost:** For an Iceberg table without a date partition, the manifests of snapshots that only delete are read too.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Test:** `tests/service/submission/test_corrected_days.py`.
