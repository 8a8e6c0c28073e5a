# A masked array crashed a model of JSON lines

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `predict` raised `TypeError` on DuckDB's `fetchnumpy()` with a null string.

**Cause:** NumPy's masked value is an array without dimensions. It was formatted as a list, and a column of only that
value counted as one list for all rows.

**Fix:** Masked arrays become lists before any member is read, and that value is a scalar.

**Test:** `test_row_has_the_prediction_of_the_file_in_any_request` in
`tests/service/serving/test_request_invariance.py`.

**Cost:** None measured.
