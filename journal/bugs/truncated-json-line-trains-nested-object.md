# An object inside a truncated JSON line became a row

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** Elements of a `history` array were trained on with their own labels.

**Cause:** The search for a record that follows a truncated one accepted any object with half of the job's
keys.

**Fix:** Where a nested object could stand, a record must also start with the first key of the truncated one,
and have no comma after it. A nested object with that key that ends exactly at the truncation has the same
bytes as a joined record, and is still read as one.

**Test:** `test_element_of_a_truncated_line_is_no_record` in `tests/data/text/test_damaged_text.py`.
