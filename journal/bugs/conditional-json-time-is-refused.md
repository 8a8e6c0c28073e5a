# A time that chose between two JSON keys with CASE was refused

**Found by:** a model that reviewed the fix for renamed JSON keys of the time.

**Symptom:** Events that changed from `seconds` to `millis` within a file were refused, although `CASE` gave each one a time.

**Cause:** Only an expression with the text `COALESCE(` was exempt from the check for a key that disappears.

**Fix:** Without a range, a long gap in a key is refused only if over a tenth of its kept rows have no time. That also refuses a
`coalesce` of which no operand is left.

**Test:** `test_a_json_key_of_the_time_may_disappear_only_if_the_rows_keep_their_times` in `tests/data/times/test_row_times.py`.
