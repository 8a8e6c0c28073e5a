# A binary `torch` model kept the click rate of the last hours

**Found by:** a model that tested the served model independently.

**Symptom:** With late labels, the calibration was 0.555, against 0.997 for `dcn`.

**Cause:** No tensor of a user's module was known to be its intercept.

**Fix:** If the loss equals the log loss on probe values, each one-element parameter is raised by 1 in a
module with fixed pseudorandom tensors. The one that raises every output by 1 gets the offset, so the export
stays a plain `state_dict`. A module without such a bias is left as trained, and so is one with another loss,
such as a `pos_weight`, which shifts the mean on purpose.

**Test:** `tests/models/families/pytorch/test_fitted_intercept.py`.
