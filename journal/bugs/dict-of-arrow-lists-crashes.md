# A dict of Arrow columns crashed on a null list

**Found by:** a model that tested commit 785eb06d.

**Symptom:** `predict` raised a `TypeError`, as it did for NumPy lists of dates. It refused Polars series of lists.

**Cause:** `pyarrow.array` iterated these columns as Python objects.

**Fix:** Arrow and Polars columns are used as they are, and NumPy dates are converted by element.

**Test:** `test_dict_of_arrays_may_have_null_lists_and_lists_of_dates` in `tests/service/serving/test_inference_protocol.py`.
