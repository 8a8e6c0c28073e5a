# A table that was backfilled backwards was trained in reverse

**Found by:** a model that tested tables and expressions independently.

**Symptom:** Of 21 days that were appended from the newest, the oldest was trained last.

**Cause:** A time column counted only if it advanced with two thirds of the commits.

**Fix:** It counts if it orders the files [without a gap or a repeat](table-order-regressions.md).

**Test:** `test_backfill_that_leaves_no_gap_is_read_by_time` in `tests/service/submission/test_corrected_days.py`.
