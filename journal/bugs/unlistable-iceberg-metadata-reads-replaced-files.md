# An Iceberg table is missed if `metadata/` may not be listed

**Found by:** a model that reproduced the known limits independently.

**Symptom:** With credentials for only `clicks/data/`, replaced files are trained on.

**Cause:** A refused listing counts only if the files have the names of an Iceberg writer.

**Status:** a limit. The names that Trino and Athena write are refused too, but `add_files` can register any name.
Refusing every Parquet file in `data/` and its `key=value` directories was built, and stopped this case. It was
undone, because it also refused plain logs such as `data/dt=DAY/part-0.parquet` under a policy for `data/`, which is
far more common. The two inputs give these credentials the same responses.

**Test:** `test_iceberg_file_is_refused_if_the_metadata_cannot_be_listed` and
`test_plain_file_needs_no_listing_of_the_metadata` in
`tests/service/submission/test_table_selection.py`.
