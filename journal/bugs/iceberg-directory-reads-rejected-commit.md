# The directory of an Iceberg table is read at a rejected commit

**Found by:** a model that reproduced the known limits independently.

**Symptom:** After an overwrite that the catalog rejected, a job on the table's directory trains on the
uncommitted rows.

**Cause:** A writer stores the metadata file first, and then asks the catalog to point to it.

**Status:** open. Two inputs have the same directory and need different answers: the overwrite that the
catalog accepted, and the one that it rejected. Only the catalog's database differs. Reading the previous
version would make every healthy table stale, and refusing directories would break every job that names one.
`iceberg://` and the metadata file are exact.

**Test:** `test_iceberg_directory_ignores_a_rejected_commit` in
`tests/service/preparation/test_table_selection.py`.
