# A rewritten file was trained last in its month

**Found by:** a model that tested tables and expressions independently.

**Symptom:** In a table with `month(event_time)`, deleting three old rows raised the log loss by over 2%.

**Cause:** Any date partition, however long, disabled the replay of the log.

**Earlier fix:** Only a partition that states the day does. A year, a month or a week is ordered like an unpartitioned table,
at the [same cost](several-rewritten-files-are-trained-last.md). Files of one day are still read by commit.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Test:** `tests/service/submission/test_table_order.py`.
