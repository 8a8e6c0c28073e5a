# A JSON member with times was no string for later expressions

**Found by:** a model that tested the types of JSON members. No release had the bug.

**Symptom:** With `viewed_at = "views[1].at"`, `substr(viewed_at, 12, 2)` was refused. `viewed_at::VARCHAR` and `concat` wrote the time without
its `T`, so a filter silently kept other rows.

**Cause:** The member became a timestamp, since only its own expression's string functions counted.

**Fix:** A member that is an expression's result stays a string if a later expression needs one. So does an operand of a concatenation.

That list of string uses did not converge: slices, lambdas and `contains` still failed, and in a warm start one invalid date turned dates
such as `2026-3-1` into strings with other hashes. So the rule was reversed. A time stays a string, as at 785eb06d, unless it is ordered or
its own expression fails on strings. The first version also visited each operand of `||` twice, so 13 columns took over 45 s.

The greatest or least of several times also stays a string if its result is read as one, and an ordered substring orders no time.

**Still open:** A derived member that is ordered is a time for all its readers. So `>= '2026-03'`, `<> ''` and `contains` on it are refused. A derived
list whose lambda orders its times gives them to `array_to_string` in another notation. All of these worked at 785eb06d.

**Test:** `test_time_member_has_the_type_that_the_readers_of_its_derived_column_need` in `tests/data/expressions/test_member_types.py`.
