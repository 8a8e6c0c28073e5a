# A directory above a table counted as its partition

**Found by:** a model that tested tables independently.

**Symptom:** `exports/dt=DAY/clicks/dt=DAY` selected all days of the table.

**Cause:** A file was indexed under every `key=value` directory of its absolute path.

**Fix:** The value of a partition key comes only from the metadata. Directories count only below the root, and
only for keys that the table does not know.

**Test:** `test_directory_above_the_table_is_no_partition` in
`tests/service/submission/test_table_selection.py`.
