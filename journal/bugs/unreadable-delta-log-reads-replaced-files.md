# A table with an unreadable log was read as plain files

**Found by:** a model that tested tables independently.

**Symptom:** Replaced files of a local Delta Lake table were trained on.

**Cause:** The search for the markers of tables suppressed every `OSError`.

**Fix:** A marker directory that exists but cannot be listed is an error. The common name `metadata/` counts
only beside `data/`, because any ancestor of the input may have one.

**Test:** `test_directory_that_cannot_be_listed_is_an_error` in `tests/data/sources/test_listing.py`.
