# A linked partition directory was read as plain files

**Found by:** a model that tested tables independently.

**Symptom:** A partition that was moved and linked gave 759 rows instead of 259.

**Cause:** Only resolved paths were searched for tables.

**Fix:** The listing keeps each directory as written, with its real path. Everything below the first one that
lies in a table belongs to that table.

**Test:** `test_partition_directory_may_be_a_symbolic_link` in
`tests/service/submission/test_table_selection.py`.
