# A table was trained weekday by weekday

**Found by:** a model that tested tables and expressions independently.

**Symptom:** With the partition `day_of_week`, the log loss after 21 daily appends was 2% higher.

**Cause:** The words `day` and `week` made the key a date.

**Earlier fix:** A weekday is cyclic, like the [hour of the day](table-ordered-by-hour-of-day.md), and has the same open case
without a time column.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Test:** `tests/service/submission/test_table_order.py`.
