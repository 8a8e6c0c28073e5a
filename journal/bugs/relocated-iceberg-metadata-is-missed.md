# An Iceberg table whose metadata is in another directory is missed

**Found by:** a model that compared the reader with the source of Iceberg's Java library.

**Symptom:** With `write.metadata.path`, a job on the table's directory trains on replaced files too.

**Cause:** Only the catalog knows that path. Nothing in the table's directory refers to it.

**Status:** open. The directory has exactly the files of a copy of a table's data files, which is valid plain input, so a
refusal by the files' names was not built. `iceberg://` is exact.

**Test:** `test_iceberg_directory_whose_metadata_is_elsewhere_has_no_replaced_rows` in
`tests/service/preparation/test_table_selection.py` is expected to fail.
