# The progressive loss of a regression was clipped

**Found by:** a model that tested serving independently.

**Symptom:** Every round reported 4,581,298 where the mean loss was about 25 million.

**Cause:** A task clipped its loss so that the fixed-point sum of the run fitted 64 bits.

**Fix:** Such a task reports its loss in a floating-point field of `Statistics`, which is omitted otherwise.

**Test:**
`tests/models/families/pytorch/test_served_model.py::test_progressive_loss_of_a_regression_on_large_labels_is_not_clipped`.
