# A binary Iceberg partition value was read as Base64 text

**Found by:** a model that tested tables independently.

**Symptom:** In a data file without the partition column, a binary value differed from PyIceberg's, and a
fixed or UUID value was refused.

**Cause:** The partition value travels as Iceberg's text, which the projection cast to the column's type.

**Fix:** The projection decodes Base64 and UUIDs. Such a feature gets other hashes than before, which are
those of the table's rows.

**Test:** `test_binary_partition_value_has_its_bytes` in `tests/data/formats/parquet/test_parquet_projection.py`.
