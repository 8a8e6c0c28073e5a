# Logs that always lag had every second hour refused

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With a lag of 35 minutes, each run of an hourly range had an hour of new rows, and `min_row_ratio` refused every
second one.

**Cause:** Only the rows of the last hour counted, and later runs had completed that hour on the earlier days.

**Fix:** The rows that bring the 3 preceding hours to their usual counts are added. A longer lag still needs a
`data.train_range` that ends earlier.

**Test:** `test_logs_that_always_lag_pass_only_with_an_hour_of_rows` in `tests/service/scheduling/test_hourly.py`.
