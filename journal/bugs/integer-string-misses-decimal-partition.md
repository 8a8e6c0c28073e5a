# `a = '2'` did not match the partition `a=2.0`

**Found by:** a model that reviewed the fixes to tables and expressions.

**Symptom:** The filter dropped that partition, which earlier versions kept.

**Cause:** A partition that is tested for equality with strings was a string, to keep `2.1` and `2.10` apart.
DuckDB also reads it as VARCHAR, and matches nothing.

**Fix:** It is a number if an integer literal equals one of its values, and no two spellings with a fraction are
the same number. This differs from DuckDB on purpose, because `2` and `2.0` are equal both as numbers and as
versions. `a = '2.5'` does not match `a=2.50`, as in DuckDB.

**Status:** fixed. That rule is [deleted](../expression-types.md#orderings-with-two-readings). As in DuckDB, `x = '2'` compares strings, and `x = 2` numbers.

**Test:** `tests/data/expressions/test_expression_types.py`.
