# Invalid UTF-8 in a JSON object refused the job

**Found by:** a model that tested the types of JSON members.

**Symptom:** One Latin-1 byte in an object or a list that an expression reads refused the job, whatever `data.max_skipped_row_count` was.

**Cause:** During inspection, an invalid value in a struct asks for other member types, and in a list it always does. No type can hold such bytes.

**Fix:** `InvalidEncodingError` makes its row malformed in every type and phase.

**Test:** `test_row_with_an_object_or_a_list_is_named_or_skipped` in `tests/data/expressions/test_invalid_text.py`.
