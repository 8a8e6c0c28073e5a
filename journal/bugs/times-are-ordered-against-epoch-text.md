# A column of times was ordered against epoch numbers as text

**Found by:** a model that fixed the same bug for [JSON members](derived-time-member-is-no-string.md). Release 785eb06d has the bug too.

**Symptom:** With ISO 8601 in `logged` and epoch seconds in `expires`, the filter `logged > expires` silently kept every row.

**Cause:** The engine cannot compare a timestamp with an integer, so inference read both columns as strings. The check for two orders
found no difference, because the time is no number.

**Still open:** A check of all rows in `check_orderings` was tried and undone. It ignored the conditions around an ordering, so it refused
`CASE WHEN expires = '99999999' THEN true ELSE expires >= day END`. A fix must check only the rows that the ordering evaluates.

**Test:** `test_column_of_times_is_not_ordered_against_epoch_numbers` in `tests/data/expressions/test_member_times.py` is expected to fail.
