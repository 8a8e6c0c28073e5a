# The metrics of a module that clamps its logit are not those of its export

**Found by:** a model that tested release 785eb06d.

**Symptom:** With a floor of -4.6 on the logit, the result reported a calibration of 1.048, and the export had 1.059.

**Cause:** The export adds the fitted offset to a bias before the clamp, but the metrics add it to the clamped logits.

**Status:** open. The offset is known only after the one pass over the holdout, whose histogram has lost the logits beyond the
clamp. Fitting no intercept for such a module would make the metrics true, but the same logs then have a calibration of about
1.47. Adding the offset after the module would break its floor.

**Test:** `test_metrics_of_a_clamped_logit_are_those_of_the_export` in `tests/models/families/pytorch/test_fitted_intercept.py`,
expected to fail.
