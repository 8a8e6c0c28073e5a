# A glob omitted whole tables

**Found by:** a model that tested tables independently.

**Symptom:** `lake/*/dt=DAY` gave the rows of one of three tables.

**Cause:** A table was opened only if the path of one of its files matched the pattern.

**Fix:** A table is opened if the pattern reaches its root and continues with partitions. After `**`, it is
not opened for a key that a directory above it has, or for a plain directory name, because `**/region=eu`
would otherwise be refused for a table in `region=us/`.

**Test:** `test_glob_selects_the_partition_of_every_table` in
`tests/service/submission/test_table_selection.py`. Also `tests/service/submission/test_random_layouts.py`.
