# A name that continues below a map key was always null

**Found by:** a model that tested commit 785eb06d.

**Symptom:** The filter `checks.fraud.verdict IS NULL` kept every row.

**Cause:** `ColumnSelector` took the whole rest of the name for one key.

**Fix:** The path continues in the map's value type. A key may still [contain dots](dotted-key-of-nested-map-is-null.md).

**Test:** `test_training_and_prediction_read_the_values_of_duckdb` in `tests/data/expressions/test_format_independence.py`.
