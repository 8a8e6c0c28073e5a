# A compaction is refused after a new feature or new bins

**Found by:** a model that tested release 785eb06d

**Symptom:** With dates as times, a compaction that changed no row was refused with "the rows differ (+0 in number)".

**Cause:** The checksums of the values hash the features and bins of the run that counts, and were compared across runs.

**Fix:** The record notes the hours that were hashed otherwise, and compares only their row counts and times. If those
are dates, only the total of all rewritten files can match, so a separate late file beside such a compaction needs
`registry.late_rows`.

**Test:** `test_compaction_after_a_new_feature_needs_no_key` in `tests/nightly/test_late_rows.py`.
