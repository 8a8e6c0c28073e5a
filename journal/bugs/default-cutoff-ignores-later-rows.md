# The default cutoff ignored the rows after the ranges

**Found by:** a model that tested the clients.

**Symptom:** With 14 days of logs, a label delay of 3 days and ranges that ended on day 10, two training days were immature, and the run had no metrics.

**Cause:** The percentile was that of the selected rows, so the newest of them were always open.

**Fix:** From the end of the ranges, the cutoff advances by whole hours, up to the delay, while the next 24 hours of the listed rows have a quarter of a usual day's.
Wrong clocks are too few for that. On 260 generated logs with cycles and up to 5% wrong clocks, it never moved past the end of the logs, and stayed
at most 25 hours before the best cutoff (simulated).

**Cost:** Such a job reads the time bounds of its files again, and samples the days after its ranges. If the logs end within the delay, the cutoff is some hours before
their end, which on a large input depends on that sample. A filter or paths that select the days still hide the later rows.

**Still open** for a job with a date. A model that tested the fix found that a late night then trained the next night's rows too, so that night failed or was refused.
A limit at the run's date would not help, since a punctual night's cutoff stays a day before it. A chain trains the open rows one night later, so it loses none.

**Tried and undone:** The percentile included the listed rows that follow the ranges by up to the delay and a day. If the logs ended with
the ranges and 1% of the clocks were wrong by up to 7 days, those rows moved the cutoff 1.7 days past the end of the logs. Then 16,500 of
29,831 immature rows were trained as negatives, which is worse than the bug. With times from daily paths, a delay of 36 hours was not fixed either.

**Test:** `test_default_cutoff_includes_rows_after_the_ranges` and `test_default_cutoff_follows_the_logs_and_ignores_wrong_clocks` in `tests/data/labels/test_maturity.py`.
