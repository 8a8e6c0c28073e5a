# One value selected two partitions

**Found by:** a model that reproduced the known limits independently.

**Symptom:** `campaign=summer+sale` also selected `summer sale`.

**Cause:** Values, encoded values and directory names shared one index.

**Fix:** A pattern without wildcards means one value: the first that the table has of its percent-decoded
form, its literal text, and Iceberg's form with `+` for a space.

**Test:** `test_encoded_name_of_another_partition_is_not_selected` in
`tests/service/submission/test_table_selection.py`.
