# The default cutoff ignored the rows after the ranges

**Found by:** a model that tested the clients.

**Symptom:** With 14 days of logs, a label delay of 3 days and ranges that ended on day 10, two training days were immature, and the run had no metrics.

**Cause:** The percentile was that of the selected rows, so the newest of them were always open.

**Fix:** It includes the listed rows that follow the ranges by up to the delay and a day. Later ones could close no further row, and rows with
wrong clocks would move the cutoff past the end of the logs. If such rows are absent or unreadable, the cutoff is as before.

**Cost:** A job with a range, a delay and no `label_cutoff` measures the times of its files twice, and can train on more rows than at 785eb06d.
Rows that the paths or the filter exclude still do not count.

**Test:** `test_default_cutoff_includes_rows_after_the_ranges` in `tests/data/labels/test_maturity.py`.
