# A source that lags behind another is taken for its moved rows

**Found by:** a model that tested the chain fixes after release 785eb06d. That release did not have the bug.

**Symptom:** With `train = ["eu/dt={date-1}", "us/dt={date-2}"]` and more rows in `us`, every night was refused. With
`registry.late_rows = "skip"`, no row of `us` was trained.

**Cause:** A new file counted as a possible copy if it had at least the trained row count in hours whose files were no longer listed.

**Fix:** That holds only under a path that has had an exact copy of unlisted rows, which `Chain.copy_patterns` records. Counts
cannot tell a second source from a copy with further rows. The day's [sample](../chain-record.md#sampled-rows) can, so the
first copy with further rows needs `registry.late_rows` too.

**Cost:** The submission reads the features of a lagging source's new files, up to the file that reaches 1 GiB, and no longer only their times.

Using the day's sample of times after a change of features [lost the rows of a second source](shared-times-drop-second-source.md), and was reverted.

**Still open:** That first copy is trained whole, as in 785eb06d, if its day has many equal rows or weights, was trained by an earlier release, or was
trained with other features. The record then has only row counts and times, in which the copy equals a larger second source, and deciding by those
was the bug above. The job no longer selects the originals, which may be deleted.

**Test:** `test_larger_source_that_lags_by_a_day_is_new` and `test_first_copy_with_further_rows_is_not_trained_again` in
`tests/nightly/test_late_rows.py`. `test_sampled_rows.py` has the strict expected failures.
