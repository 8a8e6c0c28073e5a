# The serving value of a nested key depended on the other rows

**Found by:** a model that tested commit 785eb06d.

**Symptom:** A record without `page.position` had 0.59 alone and 0.04 in a list. One with null had the opposite.

**Cause:** Dicts got the value only if the member was None in all rows, and JSON lines gave it to a null member too.

**Fix:** Dicts, JSON lines, structs and maps follow one rule for each row: an object that lacks the key has the value, and a null
member is missing. See [the design](../rows-from-objects.md).

**Test:** `test_row_has_the_prediction_of_the_file_in_any_request` in `tests/service/serving/test_request_invariance.py`.
