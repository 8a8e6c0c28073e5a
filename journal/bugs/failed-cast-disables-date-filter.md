# A failed cast turned a date filter into a comparison of strings

**Found by:** a model that tested tables independently.

**Symptom:** `event_time < '2026-03-22'` on epoch seconds in text kept all rows.

**Cause:** After any error, the column was tried as a string, with which every comparison succeeds.

**Fix:** A number that the expression orders, or compares with a date, is not tried as a string. Deleting the
retry altogether would break `length(zip_code)` and `code <> 'none'`, which are documented and mean only one
thing.

**Test:** `test_failed_cast_is_not_retried_as_a_comparison_of_strings` in
`tests/data/expressions/test_expression_types.py`.
