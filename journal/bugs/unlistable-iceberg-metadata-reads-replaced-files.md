# An Iceberg table is missed if `metadata/` may not be listed

**Found by:** a model that reproduced the known limits independently.

**Symptom:** With credentials for only `clicks/data/`, replaced files are trained on.

**Cause:** A refused listing counted only if the files had the names of an Iceberg writer.

**Fix:** After a refused listing of `metadata/`, the client reads up to 64 footers in the sibling `data/`. The Iceberg
specification requires a field id on each column, so the job is refused whatever the files' names. The Protobuf and Thrift
writers of parquet-java store field ids too, but declare their object model, and are accepted.

**Status:** fixed for files that an Iceberg writer wrote. A limit for files that `add_files` registered.

No fix exists for those. Take two stores:

| Store | Content | Right result |
| --- | --- | --- |
| A | Three files that pyarrow wrote to `clicks/data/` | 3,000 rows |
| B | The same, after `add_files` registered each file and `delete` removed two from the table | 1,000 rows, or a refusal |

Neither operation writes to a data file, so keys, sizes, ETags and bytes under `clicks/data/` are equal. B's other objects are all in
`clicks/metadata/`. Each has a random UUID in its key, and a catalog's table has no `version-hint.text`, so no key can be derived for a GET.
Every LIST outside `clicks/data/` is refused in both stores. The client therefore gets equal responses, and must act alike.
Refusing both was built and undone, because it refused plain logs such as `data/dt=DAY/part-0.parquet` under a policy for
`data/`, which are far more common. A wider pattern of names closes nothing, because `add_files` registers any name.

**Test:** the tests that call `list_restricted_prefix` in `tests/service/submission/test_table_selection.py`.

**Still open:** Store B is read whole.
`tests/service/submission/test_table_selection.py::test_deleted_file_of_add_files_is_not_selected_if_the_metadata_cannot_be_listed`
is expected to fail.
