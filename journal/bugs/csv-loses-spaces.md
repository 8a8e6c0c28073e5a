# Expressions lost the spaces around a CSV value

**Found by:** a model that tested commit 785eb06d.

**Symptom:** `length(query) >= 4` kept other rows in CSV than in Parquet.

**Cause:** The tokenizer trimmed the last column with the carriage return, and in a row with a quote it skipped the leading
spaces of every column.

**Fix:** Both keep the spaces, except before an opening quote. Hashing a plain column still removes them.

**Test:** `test_training_and_prediction_read_the_values_of_duckdb` in `tests/data/expressions/test_format_independence.py`.
