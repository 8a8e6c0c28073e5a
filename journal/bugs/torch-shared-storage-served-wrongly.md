# Tables that shared storage were served wrongly

**Found by:** a model that tested serving independently.

**Symptom:** `predict` had an AUC of 0.629 where the run reported 0.749.

**Cause:** Training gave each table its own storage. Serving did not, so `load_state_dict` wrote one table over the
other.

**Fix:** Serving separates exactly the parameters that training does. A first attempt separated all tensors, and so
served a module wrongly that keeps a view of a dense weight.

**Test:** `tests/models/families/pytorch/test_served_model.py::test_predictions_for_the_holdout_have_the_reported_log_loss`.
