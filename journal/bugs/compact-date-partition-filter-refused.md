# A range and a string function on YYYYMMDD dates were refused

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** `dt >= '20260303' AND dt LIKE '202603%'` gave a binder error.

**Cause:** A column of numbers that an expression orders was never retried as a string.

**Fix:** It is retried if its samples and the literals are such dates of one width, for which both orders
agree.

**Test:** `test_compact_dates_may_be_ordered_as_strings` in `tests/data/expressions/test_expression_types.py`.
