# The metrics of a module that clamps its logit are not those of its export

**Found by:** a model that tested release 785eb06d.

**Symptom:** With a floor of -4.6 on the logit, the result reported a calibration of 1.048, and the export had 1.059.

**Cause:** The export adds the fitted offset to a bias before the clamp, but the metrics add it to the clamped logits.

**Fix:** The evaluation traces the trained module's output on one probe row while it varies the intercept. That curve is the identity,
a clamp, or a table for a soft limit. The shards sum each row's logit before the curve in a second histogram, and recover that of a
clamped row by raising or lowering the intercept. The metrics add the offset to those logits, and then apply the curve. Each minibatch is
also evaluated with an offset of 1 or -1. If the probabilities differ from the curve's by over 0.1% of their sum, as when some rows take
another branch, the module gets no offset, like any other whose parameter is not added to every output. A run of kernel version 6 keeps
its evaluation.

**A first version** took the probe's logit at an offset of 80 as the ceiling. A model that reviewed it found that a module with
batch normalization, which gave the probe's rows a logit of -95, then failed as worse than a constant. The trace now starts where the
output is 0. That version also knew only clamps, so `30 * tanh(logit / 30)` lost its intercept, and had a calibration of 1.54 for 1.16.

**Rejected:** Fitting no intercept for a clamped module gives these logs a calibration of about 1.47. Adding the offset after the
module breaks its floor. A second pass over the holdout needs another round in the protocol. Dropping the offset for a single
deviating row would cost far more than that row's error, so a segment of such rare rows can still be misreported.

**Cost:** A user's module with an intercept evaluates each holdout row twice, and more often in a minibatch with a clamped row. The
fit still assumes that clamped rows move, so it corrects a little too little.

**Test:** `test_metrics_are_those_of_the_export` in `tests/models/families/pytorch/test_fitted_intercept.py`.
