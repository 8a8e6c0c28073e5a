# A date filter through a cast or substr compared different notations

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** `substr(ts, 1, 10) >= '2026-03-03'` kept all rows of `2026/03/01 10:00`, and `dt::VARCHAR` all of
20260301.

**Cause:** Notations were checked only where the column itself was an operand.

**Fix:** They are also checked through a cast to a string, `trim`, `left` and `substr` from position 1. The
results of other functions are compared as strings, as in DuckDB.

**Test:** `test_prefix_of_a_date_in_another_notation_is_refused` in
`tests/data/expressions/test_expression_types.py`.
