# A null parent lost its serving value

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A record without `page` had 0.59 in JSON lines, and 0.26 in a Parquet file without the field `position`.

**Cause:** A null parent made the member missing, but a table cannot tell null from absence.

**Fix:** A column whose struct type lacks the field has the value in every row. Giving it to every null parent was
[tried and undone](../rows-from-objects.md).

**Test:** `test_typed_file_without_a_field_has_its_serving_value_in_every_row` in
`tests/service/serving/test_request_invariance.py`.
