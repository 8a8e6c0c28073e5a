# New rows in changed files count as trained

**Found by:** a model that tested nightly chains independently.

**Symptom:** A night with only new rows starts from scratch, and the gate can refuse it, also repeatedly. 64e03f7
continued the chain for the appended CSV, and for the emptied directory with a filter.

**Cause:** A run records files, and not rows.

- An ancestor without a filter is taken to have trained on appended rows too, so a date filter leaves no holdout.
- Rows that a `DELETE` has removed from a compacted Delta Lake table count as retained.
- In an emptied directory of dates, only the last date may get new rows, and only if the expanded filter is equal.

**Status:** open. The first case is [no longer an error](added-bins-refuse-every-night.md). No other fix was tried.

**Test:** `test_new_rows_in_changed_files_continue_the_chain` in `tests/service/preparation/test_repeated_rows.py` is
expected to fail.
