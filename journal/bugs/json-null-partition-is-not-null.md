# The null partition of JSON lines was an empty string

**Found by:** a model that tested commit 785eb06d.

**Symptom:** `country IS NOT NULL` kept the rows of `__HIVE_DEFAULT_PARTITION__`.

**Cause:** The decoder filled the column with an empty string, which is a value in JSON.

**Fix:** As in [the merged partitions](json-lines-merge-partition-spellings.md). In a batch where some records have the key,
the others get null.

**Test:** `test_training_and_prediction_read_the_values_of_duckdb` in `tests/data/expressions/test_format_independence.py`.
