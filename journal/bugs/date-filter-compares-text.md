# Dates in another notation were compared as strings

**Found by:** a model that tested tables independently.

**Symptom:** `day >= '2026-03-22'` on `2026/03/07` kept 2,800 rows instead of 700.

**Cause:** Only ISO dates were detected, so the column was a string.

**Fix:** Dates of delimited text that start with the year are dates. Any other notation is refused where it
meets an ISO literal, and the reverse, also in Parquet strings. Following DuckDB's guess for `03/04/2026` was
rejected, because the order of day and month would depend on which days a night's sample has. A filter that
compares strings with a date costs one `unique` for each batch.

**Test:** `test_comparison_of_text_equals_that_of_duckdb_or_is_refused` in
`tests/data/expressions/test_expression_types.py`.
