# A table that was backfilled backwards was trained in reverse

**Found by:** a model that tested tables and expressions independently.

**Symptom:** Of 21 days that were appended from the newest, the oldest was trained last.

**Cause:** A time column counted only if it advanced with two thirds of the commits.

**Earlier fix:** It counts if it orders the files [without a gap or a repeat](table-order-regressions.md).

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Test:** `tests/service/submission/test_corrected_days.py`.

**Still open:** Without `data.time`, a backfill or an overwrite with reordered rows is accepted if its commit looks like
one of new rows.
`tests/service/submission/test_table_order.py::test_table_without_a_declared_time_is_read_in_time_order_or_refused` is
expected to fail.
