# Categorical durations and float32 values differ in the text of some writers

**Found by:** a model that tested serving

**Symptom:** A model that was trained on Parquet predicts other values for the same rows, without an error. Of 8 distinct values, these differed (measured):

| Type | Writer | Example | Values that differ |
| --- | --- | --- | --- |
| Duration | DuckDB, CSV and JSON | `00:00:02`, `1 day 01:00:00` | 7 |
| Duration | Polars, JSON | `PT2S` | 8 |
| Duration | pandas, JSON | `2000`, or `P0DT0H0M2S` with `date_format="iso"` | 8 |
| float32 | pandas, JSON with the default `double_precision=10` | `0.3000000119` | 6 |

The CSV files of pandas and the Parquet files of Polars agreed, and so did float32 from DuckDB, from Polars and with `double_precision=15`.

**Cause:** The [token](../../docs/reference/feature-hashing.md#categorical-values) depends on the text alone, and only pandas's CSV notation counts as a duration.

**Fix:** None, and none was tried. By the text alone, `00:00:02` is also a time of day, `2000` a number of seconds, and `0.3000000119` a double, and those need other
tokens. So the export would have to record the column's type in training. The ISO notation and `1 day` are unambiguous, but need a new rule in the hashing kernels and in users' scorers.
Until then, convert such a column to an integer or a string before writing it.

**Test:** `test_typed_category_has_the_hash_of_its_json_value` in `tests/data/features/test_value_identity.py` is expected to fail.
