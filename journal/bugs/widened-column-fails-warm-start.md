# A warm start narrowed a widened column

**Found by:** a model that tested the recent fixes independently.

**Symptom:** After `price` changed from DECIMAL(5,2) to DECIMAL(12,2), the warm start or its export refused
1299.00.

**Cause:** An expression kept the base's type whenever the sample fitted it.

**Fix:** The width of an integer and the precision of a decimal follow the new files, also in lists and structs.
Another wider declared number, such as DOUBLE, is adopted if every derived value of the sampled batch stays equal.
`x // 2` and text that is built from `x` therefore keep the old type, and refuse a fraction.

**Test:** `test_warm_start_adopts_a_wider_type_that_changes_no_value` in
`tests/data/expressions/test_expression_types.py`.
