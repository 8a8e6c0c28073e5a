# Text logs that move to another location are trained again

**Found by:** a model that tested release 785eb06d

**Symptom:** After CSV logs above 64 MiB with dated paths were copied to a bucket, a night trained on 70,000 rows
instead of 10,000.

**Cause:** Only paths without a template looked for moved files, and a file without time bounds was never compared as a
copy.

**Fix:** A trained file counts as moved if the job's paths would select it on no date. The date in the path of a file
without bounds chooses whether it is read for the comparison.

**Test:** `test_moved_text_logs_without_bounds_are_not_trained_again` in `tests/nightly/test_late_rows.py`.
