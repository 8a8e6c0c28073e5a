# The directory of an Iceberg table is read at a rejected commit

**Found by:** a model that reproduced the known limits independently.

**Symptom:** After an overwrite that the catalog rejected, a job on the table's directory trains on the
uncommitted rows.

**Cause:** A writer stores the metadata file first, and then asks the catalog to point to it.

**Status:** fixed by a declaration. A directory needs a version hint, and is otherwise refused with the name of its newest
metadata file. No reader of the directory alone can fix it. A SQLite catalog was copied after an append of
3,000 rows, and the table was then overwritten with 500. On the very same directory, one catalog gives 500 rows and
the copy 3,000, which is the state after a rejected commit. `iceberg://` and the metadata file are exact.

Three changes were built, and run on the 92 other tests of `test_table_selection.py` and `test_table_order.py`:

| Attempt | The rejected overwrite | Tests that then fail |
| --- | --- | --- |
| Read the previous version, which its successor confirms | Right | 32: every healthy table is stale |
| Refuse every directory | Refused | 35 |
| Refuse if the last commit removes files | Refused, but a rejected append is still read | 15: every table after a deletion or an overwrite |

**Test:** `test_iceberg_directory_ignores_a_rejected_commit` in
`tests/service/submission/test_table_selection.py`.
