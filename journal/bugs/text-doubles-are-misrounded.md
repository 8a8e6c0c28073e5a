# Expressions read a 17-digit number in text as a neighboring double

**Found by:** a model that tested commit 785eb06d.

**Symptom:** `1.9999999999999998` was 2.0, so `bid >= floor_price` kept other rows than in Parquet.

**Cause:** Expressions used the parser of numeric features, which is exact only to float32.

**Fix:** That parser still decides what is a number, and Arrow's cast gives the value. That adds a pattern match and a cast
for each such value.

**Test:** `test_training_and_prediction_read_the_values_of_duckdb` in `tests/data/expressions/test_format_independence.py`.
