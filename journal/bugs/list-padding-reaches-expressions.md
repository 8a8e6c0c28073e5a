# The padding of a list tensor reached expressions

**Found by:** a model that tested commit 785eb06d.

**Symptom:** With `len(viewed_ids)`, each row that was shorter than the longest of its request had a wrong prediction.

**Cause:** Only hashing dropped missing elements, and expressions run before it.

**Fix:** The decoder removes trailing nulls and empty strings, and NaN where it means null.

**Test:** `test_row_has_the_prediction_of_the_file_in_any_request` in `tests/service/serving/test_request_invariance.py`.
