# A default such as 'unknown' failed for a JSON member with dates

**Found by:** a model that tested the types of JSON members. No release had the bug.

**Symptom:** With `coalesce(user['signup'], 'unknown')`, training succeeded if every sampled row had the date, and `predict` refused the first null.

**Cause:** The member had the type DATE, and the engine casts the default only for a row that needs it.

**Fix:** A member that `coalesce`, `CASE` or `if` selects beside a string that starts with no digit stays a string.

**Test:** `test_default_word_of_a_date_member_is_valid_in_later_rows` in `tests/data/expressions/test_member_types.py`.
