# list_has_any was wrong on a Parquet list of strings

**Found by:** a model that tested commit 785eb06d.

**Symptom:** On a default pyarrow file, 39% of the predictions differed from those for JSON lines.

**Cause:** The elements reached DuckDB as a dictionary inside a list, on which DuckDB 2.0.1 computes these functions wrongly.

**Fix:** Dictionaries are decoded inside every list, map and struct.

**Test:** `test_training_and_prediction_read_the_values_of_duckdb` in `tests/data/expressions/test_format_independence.py`.
