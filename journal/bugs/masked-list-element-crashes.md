# A list with a null in DuckDB's pandas frame raised a TypeError

**Found by:** a model that tested commit 785eb06d.

**Symptom:** `train` and `predict` ended with `iteration over a 0-d array`.

**Cause:** NumPy's masked constant is an array, and was taken for a further list.

**Fix:** Masked arrays become Python lists first.

**Test:** `test_null_elements_of_a_duckdb_frame_are_missing` in `tests/data/expressions/test_format_independence.py`.
