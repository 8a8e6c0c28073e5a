# A rounded float key was accepted in text

**Found by:** a model that tested release 785eb06d.

**Symptom:** Ids such as `1.0130562344596651e+17` in CSV matched no row, whereas Parquet was refused.

**Cause:** Such text was hashed as a string.

**Fix:** Text with an exponent follows the rule for floats. It needs a point or a plus, because `1e3` may be hexadecimal.

**Test:** `tests/preparation/join/test_row_keys.py::test_text_of_a_float_that_is_no_exact_integer_is_refused`
