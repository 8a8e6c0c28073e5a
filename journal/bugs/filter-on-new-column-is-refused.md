# A filter on a column that trained files lack is refused

**Found by:** a model that tested the chain fixes after release 785eb06d. That release did not have the bug.

**Symptom:** After the filter gained `AND NOT is_bot`, the night failed with "no column is named 'is_bot'" for a trained file.

**Cause:** If the old and the new filter could not be compared, the files were counted again with the new one, which failed too.

**Fix:** The files are then compared one by one. One that the job cannot read stays trained.

**Test:** `test_filter_may_read_a_column_that_a_trained_file_lacks` in `tests/nightly/test_late_rows.py`.
