# A detected label order was ignored above 256 MiB

**Found by:** a model that tested the known limits independently.

**Symptom:** A last file with 98.8% clicks was trained last, and training diverged.

**Cause:** The scan accepted only ranges with a single label, and otherwise kept file order.

**Fix:** A range or a file in which the rarer label is the majority, at 32 times its overall odds, is read as that
label's stream. If the runs are shorter than a scanned range, the windows are permuted. A late file in which clicks
remain the minority is [another case](impure-late-clicks-trained-last.md).

**Test:** `tests/data/order/test_runs.py::test_late_clicks_are_spread_over_the_rounds`.
