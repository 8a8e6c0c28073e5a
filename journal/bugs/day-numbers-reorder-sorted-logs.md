# Sorted logs were trained by the day of the month

**Found by:** a model that tested the fixes of file order independently.

**Symptom:** `2026-01/day_01.parquet` and its successors were trained as January 1, February 1, March 1, January 2. With a
drifting signal, the holdout's log loss rose from 0.476 to 0.572.

**Cause:** The [order by recurring dates](late-labels-outside-time-order.md) also accepted bare day numbers.

**Fix:** Only full dates count.

**Test:** `tests/data/inspection/test_recurring_dates.py::test_only_recurring_full_dates_change_the_order`.
