# A padded partition value selected only some files

**Found by:** a model that tested tables independently.

**Symptom:** `month=03/day=02` gave 500 of the partition's 1,000 rows.

**Cause:** Values were compared as text, and only files in such a directory had the spelling `03`.

**Fix:** The index holds typed values, and the pattern is parsed with the column's type. A wildcard that
matches a spelling selects all files with that value.

**Test:** `test_partition_value_is_compared_by_its_type` in
`tests/service/submission/test_table_selection.py`.
