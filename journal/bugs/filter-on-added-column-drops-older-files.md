# A filter on an added table column dropped all older files

**Found by:** a model that reproduced the known limits independently.

**Symptom:** `NOT is_bot` kept 1,000 of 10,000 rows of a Delta Lake table without an error.

**Cause:** An absent column was recognized by the null type, but a table gives it the type of its schema.

**Fix:** The projection names the columns and struct fields that the file lacks in the batch's metadata.
Giving them the null type instead would lose their type if only old files are sampled.

**Test:** `test_filter_that_drops_files_older_than_a_table_column_is_refused` in
`tests/data/expressions/test_expression_types.py`.
