# Dates in the paths kept late clicks last

**Found by:** a model that tested recent fixes independently.

**Symptom:** A detected final run of impure late clicks left 76% to 90% of the gain if the files had dates.
Clicks alone at the end of the last of 28 daily files left 83% to 97%.

**Cause:** Groups are interleaved only within a period, and the run was in the last one.

**Fix:** With such a run, all dates are one period if file order already has them in time order. Clicks stay
within their date if other rows are sorted too, or if the rows before them have no clicks. They also do if
partitions are read side by side: merging those periods lost the time order of short-lived partitions, and 21% of the gain.

**Test:** `tests/data/inspection/test_large_input_order.py::test_final_run_is_spread_over_all_dates`.

For the open case, `test_final_run_is_spread_over_dates_that_recur` is expected to fail.
