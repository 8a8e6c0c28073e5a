# A computed price was refused as a decimal

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** After training on a decimal column, `predict` refused the float `20 - 19.99`.

**Cause:** The tolerance was only relative, but the error of a difference is relative to its operands.

**Fix:** An error below a millionth of the last decimal place is accepted too.

**Test:** `test_cancellation_error_of_a_float_is_no_decimal_place` in
`tests/data/expressions/test_expression_types.py`.
