# A filter ordered the partitions `2.9` and `2.10` as numbers

**Found by:** a model that reviewed the fixes to tables and expressions.

**Symptom:** `version >= '2.9'` dropped `2.10`. DuckDB drops it too, because it compares strings.

**Cause:** The filter has the form of `bid >= '2.5'`, and only one file's value was known.

**Fix:** All values of the key are examined. The filter is refused, with both remedies, if the two orders select
different partitions, unless a value such as `2.05` is no version. The first fix refused only if a value ended with a
zero, which missed `2.9` and `2.11`.

**Cost:** Prices such as `2.25` or `2.10` under `bid >= '2.5'` are the same input, and are refused too. The number `2.5`
works, as do `data.column_types` and the declared type of a table.

**Status:** fixed. The check for versions is [replaced](../expression-types.md#orderings-with-two-readings). As in DuckDB, no operator has their order.

**Test:** `tests/data/expressions/test_expression_types.py`.
