# A partition glob selected a table without that partition

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** `logs/*/dt=*` trained on all of an unpartitioned sibling table, and `logs/*/dt=DAY` was refused.

**Cause:** Every table below the wildcard was selected, and its unpartitioned files matched any key.

**Fix:** A table in which no path matches needs a partition field for each key of the pattern. Its metadata is
read to find that out. At first, that refused the job for a sibling in Hudi's format or with unsupported Delta Lake
features. Such a table is ignored unless a path or its partition columns match.

**Test:** `test_glob_ignores_a_table_without_its_partition_key` and
`test_glob_ignores_an_unsupported_table_without_its_partition_key` in
`tests/service/submission/test_table_selection.py`.
