# A JSON member with times was no string for later expressions

**Found by:** a model that tested the types of JSON members. No release had the bug.

**Symptom:** With `viewed_at = "views[1].at"`, `substr(viewed_at, 12, 2)` was refused. `viewed_at::VARCHAR` and `concat` wrote the time without
its `T`, so a filter silently kept other rows.

**Cause:** The member became a timestamp, since only its own expression's string functions counted.

**Fix:** A member that is an expression's result stays a string if a later expression needs one. So does an operand of a concatenation.

In a warm start, one invalid date also turned a member with dates such as `2026-3-1` into strings, which have other hashes. That is now
refused, like any other change of a feature's values.

**Test:** `test_time_member_has_the_type_that_the_readers_of_its_derived_column_need` in `tests/data/expressions/test_member_types.py`.
