# An object as a number or label failed the job

**Found by:** a model that tested input formats independently.

**Symptom:** One `"price": []` gave an error without a position, and could not be skipped.

**Cause:** The decoder gave the whole column a list type, or refused it for an object.

**Fix:** In a label, weight or numeric column, such a value stays text, and is an invalid number of its row.

**Test:** `test_object_or_array_as_a_number_is_a_malformed_row` in `tests/data/formats/text/test_damaged_text.py`.
