# Downsampled logs without weights succeeded without a note

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** The model predicted 27 times the holdout's rate, which only the figure `calibration` showed.

**Cause:** Nothing declares that logs are downsampled, and the check for divergence allows for another rate in the
holdout.

**Fix:** `train`, `resume` and `reference` note a label whose exact calibration is off by over a factor of 2, and name
`data.weight`. They do not refuse, because the holdout may be the downsampled input.

**Test:** `test_downsampled_logs_get_a_note_unless_they_have_weights` in
`tests/service/serving/test_evaluation_notes.py`.
