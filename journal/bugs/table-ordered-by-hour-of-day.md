# A table was ordered by the hour of the day

**Found by:** a model that tested tables independently.

**Symptom:** With `eventDate=20260301` and `hour`, the AUC was 0.52 instead of 0.80 under strong drift
(measured).

**Cause:** Neither the name nor the value counted as a date, so `hour` was the only time key.

**Earlier fix:** Dates without dashes and names in camel case are recognized, and time keys are compared from the
longest unit to the shortest, whatever their order in the table.

A table with only an `hour` is read by commit if a time column advances with the commits and none with the hours,
and either most hours return or that column has the partitions' hours. Reading every such
table by commit misplaced a backfilled hour of a single day. Without a time column the case stays open, because the
hours 23 and 0 may be either. See
`test_hour_of_the_day_orders_only_the_files_of_one_commit` in `tests/service/submission/test_table_order.py`.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Test:** `tests/service/submission/test_table_order.py`.
