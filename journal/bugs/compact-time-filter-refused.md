# A range and a string function on compact times were refused

**Found by:** a model that tested tables and expressions independently.

**Symptom:** `hour < '14102500' AND right(hour, 2) <> '00'` gave a binder error. 64e03f7 ran it.

**Cause:** Only [dates with a century](compact-date-partition-filter-refused.md) and the literal's width could be strings.

**Fix:** So can all integers of one width from six digits, and compact times under a shorter date. Shorter numbers still
need `data.column_types`, because a row outside the sample may well have another width.

**Test:** `test_times_of_one_width_may_be_ordered_and_sliced` in `tests/data/expressions/test_expression_types.py`.
