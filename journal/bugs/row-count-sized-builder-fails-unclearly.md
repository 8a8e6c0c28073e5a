# A builder sized by the row count failed its warm start unclearly

**Found by:** a model that tested serving independently.

**Symptom:** A warm start with another `summary.row_count` failed with an error about buffer sizes.

**Cause:** The table had another shape than the base's slices, which nothing compared.

**Fix:** The run fails with the tensor's name and both shapes.

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_warm_start_matches_tensors_by_name_and_shape`.
