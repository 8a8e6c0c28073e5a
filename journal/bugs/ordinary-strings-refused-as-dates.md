# Campaign names were refused as dates in different notations

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** `campaign <> 'marketing-1'` failed if a value was `2026-03-01_sale`.

**Cause:** Any word that starts like a month was a month, and any text that starts with an ISO date was a
date.

**Fix:** Month names match exactly, and the ISO side of the comparison must be a date or a time.

**Test:** `test_names_are_not_dates_in_different_notations` in `tests/data/expressions/test_expression_types.py`.
