# campaign=null also selected an Iceberg table's empty strings

**Found by:** a model that tested commit 785eb06d.

**Symptom:** The job trained on 20,000 rows instead of 10,000.

**Cause:** The index of partitions turned an empty string into null, which is right only for Delta Lake.

**Fix:** The reader of Delta Lake does that itself.

**Test:** `test_iceberg_tells_the_null_partition_from_the_empty_string` in
`tests/service/submission/test_table_selection.py`.
