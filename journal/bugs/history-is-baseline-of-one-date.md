# The gate compared one date with a whole history

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** After a first run on a directory with the whole history, `min_row_ratio` refused complete nights, or that run's
hour on the next 7 days. An hourly range after daily directories was refused too.

**Cause:** An undated path counted as one interval, and a day without hours as its first hour.

**Fix:** The entry of a run from scratch on undated paths has `span_seconds`, which scales its rows unless the candidate has undated paths and no range. An hourly run prefers the chain's counts to the entries of runs from scratch. The count of a whole day is spread over
its hours.

A model found two regressions of the first version. A warm start on a weekly export passed with a fifth of its rows, so a job
that moves from a history to a date filter on the same path still needs one `registry promote`. And the block from midnight of a
six-hourly job was taken for a whole day.

**Test:** `test_nights_after_a_run_on_the_whole_history_pass_only_with_complete_input` in `tests/nightly/test_input_shapes.py`,
and the tests of a history and of daily files in `tests/service/scheduling/test_hourly.py`.
