# A filter fails on a cast that DuckDB does not evaluate

**Found by:** a model that reproduced the known limits independently.

**Symptom:** `NOT (price IS NULL AND 'NA')` is refused, while DuckDB returns all rows of the same file.

**Cause:** `'NA'` is no boolean. DuckDB skips the cast if no row can reach it.

**Status:** open. The expression is invalid, and the error names the cause. Wrapping constants in `TRY` would
hide failed casts that must stop a job.

**Test:** `test_cast_that_no_row_reaches_is_not_evaluated` in `tests/data/arrow/test_expression_types.py`.
