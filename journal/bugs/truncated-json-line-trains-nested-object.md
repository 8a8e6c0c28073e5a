# An object inside a truncated JSON line became a row

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** Elements of a `history` array were trained on with their own labels.

**Cause:** The search for a record that follows a truncated one accepted any object with half of the job's
keys.

**Fix:** Where a nested object could stand, a record must also start with the first key of the truncated one,
and have no comma after it. If the line ends with it, it must also have the key in whose value it stands, such as
`history`, as a record of the same writer does. Two rare cases keep the same bytes as their opposites: an element
that has a `history` of its own becomes a row, and a record that follows a truncation exactly at the value of an
optional key, which it lacks, is skipped with that line.

**Test:** `test_element_of_a_truncated_line_is_no_record` and
`test_element_with_the_first_key_of_its_truncated_line_is_no_record` in `tests/data/text/test_damaged_text.py`.

For the first open case, `test_element_with_all_keys_of_its_truncated_line_is_no_record` is expected to fail.
