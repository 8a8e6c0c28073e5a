# A glob skipped an unreadable directory

**Found by:** a model that tested tables independently.

**Symptom:** `logs/**/*.parquet` gave 1,000 of 1,500 rows with exit status 0.

**Cause:** `glob.iglob` ignores every `OSError`, and so does the `Path.rglob` that listed a table's metadata.

**Fix:** One walk with `os.scandir` replaces `glob` and `os.walk`. Only a missing directory counts as empty. A
pattern that must search an unreadable directory, such as `lost+found`, has to be narrowed.

**Test:** `test_directory_that_cannot_be_listed_is_an_error` in `tests/data/sources/test_listing.py`.
