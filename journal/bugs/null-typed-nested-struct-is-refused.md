# A nested struct of the null type was refused

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A Parquet file in which `device.geo` was always null was refused for lacking `device.geo.country`.

**Cause:** The projection left out `geo`, and the name was then resolved against the projected struct.

**Fix:** A path that ends at a type without fields is read.

**Test:** `test_nested_parent_of_the_null_type_has_missing_fields` in
`tests/data/expressions/test_format_independence.py`.

**Cost:** None measured.
