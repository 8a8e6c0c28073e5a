# The default cutoff ignored the rows after the ranges

**Found by:** a model that tested the clients.

**Symptom:** With 14 days of logs, a label delay of 3 days and ranges that ended on day 10, two training days were immature, and the run had no metrics.

**Cause:** The percentile was that of the selected rows, so the newest of them were always open.

**Status:** open. The run names its cutoff in a note, trains no immature row, and `data.label_cutoff` resolves it.

**Tried and undone:** The percentile included the listed rows that follow the ranges by up to the delay and a day. If the logs ended with
the ranges and 1% of the clocks were wrong by up to 7 days, those rows moved the cutoff 1.7 days past the end of the logs. Then 16,500 of
29,831 immature rows were trained as negatives, which is worse than the bug. With times from daily paths, a delay of 36 hours was not fixed either.

A second attempt advanced the cutoff by whole hours while the next 24 hours of the listed rows had a quarter of a usual day's. On 260 generated logs with cycles and
up to 5% wrong clocks, it never moved past the end of the logs (simulated). A model that tested it found two worse bugs, so it was undone too (measured):

- A late night trained the next night's rows as well, so that night failed or was refused.
- If the larger of two sources was last exported at the range's end, the other moved the cutoff, and 1,819 of 10,416 positives were trained as negatives.

Later rows thus do not prove that the selected files have their labels.

**Test:** `test_default_cutoff_includes_rows_after_the_ranges` in `tests/data/labels/test_maturity.py` is expected to fail with 10 days of
logs. Its case with 6 days has wrong clocks.
