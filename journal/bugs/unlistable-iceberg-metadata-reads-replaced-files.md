# An Iceberg table is missed if `metadata/` may not be listed

**Found by:** a model that reproduced the known limits independently.

**Symptom:** With credentials for only `clicks/data/`, replaced files are trained on.

**Cause:** A refused listing counted only if the files had the names of an Iceberg writer.

**Fix:** `add_files` can register any name, so the layout decides: a Parquet file in `data/` or in its
`key=value` directories is refused if the `metadata/` beside it may not be listed. Plain Parquet logs in that
layout give such credentials the same responses, and are refused too, with the permission to add. Files below
another directory, such as `data/clicks/`, are accepted unless they have a writer's names, because that is a usual
layout of plain logs. A table whose files were added from there is still missed, as it is if they lie outside
its root.

**Test:** `test_iceberg_file_is_refused_if_the_metadata_cannot_be_listed` in
`tests/service/preparation/test_table_selection.py`.
