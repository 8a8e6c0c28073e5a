# A null parent's value depended on the other rows of its frame

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A pandas row with a null `page` had the serving value of `page.position` alone, and a missing value beside
a row with that key.

**Cause:** A column of objects in which no row had the key was treated like a struct type without the field. So were
labelled dicts, and a column of the null type.

**Fix:** A null parent is missing in Python objects. Struct types kept their exception at first, which made the value
[depend on the format](null-parent-depends-on-format.md).

**Test:** `test_data_frame_with_null_parents_has_the_predictions_of_its_file` in
`tests/service/serving/test_request_invariance.py`.

**Cost:** None measured.
