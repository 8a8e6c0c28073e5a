# An Iceberg table whose metadata is in another directory is missed

**Found by:** a model that compared the reader with the source of Iceberg's Java library.

**Symptom:** With `write.metadata.path`, a job on the table's directory trains on replaced files too.

**Cause:** Only the catalog knows that path. Nothing in the table's directory refers to it.

**Fix:** Files that belong to no known table are refused if they have the names of Iceberg's writers, in `data/` or its
partition or hash directories. Their footers are not read, because a copy has the same field ids.

**Cost:** A copy of a table's `data/` is refused too, until it has another name.

**Status:** fixed for the table's directory, which now needs a version hint. The directory of `write.data.path` is still plain input unless it is named `data`.
An append and an overwrite leave the same files there, but only the append's are all current. Refusing Iceberg's names in
every directory would also refuse every copy of current files, and was not tried.
`iceberg://` is exact.

**Test:** `test_iceberg_directory_whose_metadata_is_elsewhere_is_refused` in
`tests/service/submission/test_table_selection.py`, and the tests after it.

**Still open:** A job on the directory of `write.data.path` reads replaced files.
`tests/service/submission/test_table_selection.py::test_iceberg_data_path_selects_no_replaced_file` is expected to fail.
