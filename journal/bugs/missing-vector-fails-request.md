# One vector of NaN failed a whole request

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** A row of NaN in a tensor for `list_dot_product` gave status 400, although training had null vectors.

**Cause:** A row of only padding was an empty list, and a matrix has no other notation for a null row.

**Fix:** If a vector function reads a column, a row whose elements are all missing is null, in `serve` and for matrices
and lists in `predict`. The job declares that through its expression. Other lists keep their padding, because `len`
tells an empty list from a null one.

**Test:** `test_vector_without_any_element_is_null_unlike_a_padded_list` in
`tests/service/serving/test_inference_protocol.py`.
