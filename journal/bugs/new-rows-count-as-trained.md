# New rows in changed files count as trained

**Found by:** a model that tested nightly chains independently.

**Symptom:** A night with only new rows starts from scratch, and the gate can refuse it, also repeatedly. 64e03f7
continued the chain for the appended CSV, and for the emptied directory with a filter.

**Cause:** A run records files, and not rows.

- An ancestor without a filter is taken to have trained on appended rows too, so a date filter leaves no holdout.
- Rows that a `DELETE` has removed from a compacted Delta Lake table count as retained.
- In an emptied directory of dates, only the last date may get new rows, and only if the expanded filter is equal.

**Fix:** An appended file is sampled only as far as the ancestor has read it. In a rewritten file, an ancestor's rows count
less those that the job's filter drops and those that the table's log shows as deleted. New files of a day that may have
been incomplete are no rewrite. The cost is up to two samples at submission, and that a rewritten window of two days can be
missed, as in 64e03f7, if it ends on the run's date or its table has lost a day.

The [chain's record](../chain-record.md) has since replaced the last two rules: those layouts need `data.time`.

**Test:** `test_new_rows_in_changed_files_continue_the_chain` in `tests/service/submission/test_repeated_rows.py`.
