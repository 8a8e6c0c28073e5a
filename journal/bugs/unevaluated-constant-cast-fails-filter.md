# A filter fails on a cast that DuckDB does not evaluate

**Found by:** a model that reproduced the known limits independently.

**Symptom:** `NOT (price IS NULL AND 'NA')` is refused, while DuckDB returns all rows of the same file.

**Cause:** `'NA'` is no boolean. DuckDB skips the cast if no row can reach it.

**Fix:** The engine skips operands of AND and OR in a condition, but not below NOT. De Morgan's laws, which also
hold with nulls, move each NOT to the operands. A cast that any row reaches still stops the job. Wrapping
constants in `TRY` would have hidden those.

**Test:** `test_cast_that_no_row_reaches_is_not_evaluated` and
`test_distributed_negations_keep_the_value_of_a_condition` in `tests/data/expressions/test_expression_types.py`.
