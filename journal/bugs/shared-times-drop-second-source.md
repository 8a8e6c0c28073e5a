# A second source on the same time grid is taken for moved rows

**Found by:** a model that tested the sample of times. No release had the bug.

**Symptom:** Two sources logged on a grid of minutes. The trained day of one expired in the night in which the other delivered that day. The night
was refused, and with `registry.late_rows = "skip"` all 720 late rows were omitted. A lagging source had the same result after a change of features.

**Cause:** Files that had most of a day's sampled times counted as possible copies, even if they had none of its sampled values.

**Fix:** Shared times are no evidence. The sample of times only shows that rows differ, on a day without a sample of values.

**Cost:** [Moved rows with changed values](deletion-in-one-path-drops-late-file-of-another.md) and an
[extended copy after a change of features](lagging-source-is-taken-for-moved-rows.md) are trained again. They have the same samples and counts as
such a second source, and omitting rows is worse than repeating them.

**Test:** `test_late_source_with_the_same_times_is_new_beside_a_deletion` and
`test_lagging_source_with_the_same_times_is_new_after_a_change_of_features` in `tests/nightly/test_sampled_rows.py`.
