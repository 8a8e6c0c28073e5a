# IS NOT NULL was refused on a column that a table added

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** `slot IS NOT NULL` failed on the files that are older than the column.

**Cause:** The check against silently dropped files did not exempt a condition that asks for it.

**Fix:** Such a null test, as an operand of the outermost AND, may drop the files.

**Test:** `test_null_test_may_drop_files_older_than_a_table_column` in
`tests/data/expressions/test_expression_types.py`.
