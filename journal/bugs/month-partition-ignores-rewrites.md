# A rewritten file was trained last in its month

**Found by:** a model that tested tables and expressions independently.

**Symptom:** In a table with `month(event_time)`, deleting three old rows raised the log loss by over 2%.

**Cause:** Any date partition, however long, disabled the replay of the log.

**Fix:** Only a partition that states the day does. A year, a month or a week is ordered like an unpartitioned table,
at the [same cost](several-rewritten-files-are-trained-last.md). Files of one day are still read by commit.

**Test:** `test_rewritten_file_keeps_its_position_in_a_partition_of_several_days` in
`tests/service/submission/test_table_order.py`.
