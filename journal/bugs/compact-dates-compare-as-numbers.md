# Compact dates compare as numbers

**Found by:** a model that fixed related bugs.

**Symptom:** A filter orders digits by a quoted literal of another length, as `hour >= '141025'` for 14102401.
Two-digit years compare as numbers, and identifiers that are valid dates compare as dates.

**Cause:** The digits do not show whether they are dates.

**Fix:** An ordering of an undeclared column is refused if a row has one result as a number and another as a string.
`data.column_types` decides.

**Test:** `test_values_with_two_orders_need_a_declared_type` in `tests/data/expressions/test_expression_types.py`.
