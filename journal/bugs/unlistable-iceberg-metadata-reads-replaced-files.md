# An Iceberg table is missed if `metadata/` may not be listed

**Found by:** a model that reproduced the known limits independently.

**Symptom:** With credentials for only `clicks/data/`, replaced files are trained on.

**Cause:** A refused listing counts only if the files have the names of an Iceberg writer.

**Status:** open. The names that Trino and Athena write are refused too, but `add_files` can register any
name. Such a table and plain Parquet logs in `clicks/data/` give these credentials the same responses, and the
logs must be accepted.

**Test:** `test_iceberg_file_is_refused_if_the_metadata_cannot_be_listed` in
`tests/service/preparation/test_table_selection.py`.
