# A compaction into another path is trained again

**Found by:** a model that tested release 785eb06d

**Symptom:** After hourly files moved from `raw/` into daily files in `compacted/`, a night trained on 40,000 rows
instead of 10,000.

**Cause:** Removed and added files were paired only within one pattern. The search for copies skipped a file whose
bounds covered the gaps between trained files.

**Fix:** If counts can confirm a replacement, any added file may replace any removed one. Every new file that ends
before the trained times do is compared with whole trained hours and files.

**Test:** `test_hours_and_days_replace_each_other_in_another_path` and
`test_compaction_of_paths_that_have_left_the_job_is_not_trained_again` in `tests/nightly/test_late_rows.py`.
