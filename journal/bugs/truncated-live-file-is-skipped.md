# A truncated file of a table was skipped

**Found by:** a model that tested tables independently.

**Symptom:** A table with a file of 0 bytes trained on 1,000 of 1,500 rows.

**Cause:** Empty files are allowed, and the size in the table's metadata was dropped.

**Fix:** A selected file whose size differs from the metadata is refused.

**Test:** `test_truncated_live_file_is_refused` in `tests/service/submission/test_table_selection.py`.
