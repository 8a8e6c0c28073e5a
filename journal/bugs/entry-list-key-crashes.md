# A key of a list of key-value structs raised a KeyError

**Found by:** a model that tested commit 785eb06d.

**Symptom:** `params.source` on BigQuery's form of a map ended `train` and `predict` in a traceback.

**Cause:** The key became part of the path by which Parquet leaves are selected, and matched none.

**Fix:** That path ends at the map.

**Test:** `test_training_and_prediction_read_the_values_of_duckdb` in `tests/data/expressions/test_format_independence.py`.
