# The intercept miscalibrated models of downsampled logs

**Found by:** a model that tested the served model independently.

**Symptom:** With a tenth of the negatives, the fit moved the calibration from 1.02 to 1.10, and on the Criteo
sample from 0.97 to 1.12.

**Cause:** The fit scores rows that the model has trained on. Each heavy negative row has lowered its own
logit more than the positive rows have raised theirs.

**Fix:** The offset is solved again with both classes weighted alike and the logits shifted by the known
factor, where those moves cancel. The case gives 0.99. `journal/intercept.md` has the options.

**Test:** `tests/service/test_calibration.py::test_downsampled_logs_give_calibrated_predictions_for_new_rows`.
