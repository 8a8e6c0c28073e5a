# The partitions `2.1` and `2.10` were one number in a filter

**Found by:** a model that tested tables independently.

**Symptom:** `app_version <> '2.1'` also dropped `2.10`.

**Cause:** Partition values were typed like CSV text.

**Fix:** A fraction in a directory is a string, as in DuckDB, and a number only in an expression that fails
with a string, such as `floor > 0.5`.

**Test:** `test_fraction_of_a_partition_is_a_number_only_where_a_string_fails` in
`tests/data/expressions/test_expression_types.py`.
