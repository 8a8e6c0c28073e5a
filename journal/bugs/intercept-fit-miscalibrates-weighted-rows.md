# The intercept miscalibrated models of heavy-tailed weights

**Found by:** a model that tested the workers independently.

**Symptom:** Counts with a Zipf distribution gave calibrations of 0.91 to 1.05, twice with the basis `mature
rows`.

**Cause:** A uniform sample of rows missed the few rows that decide a weighted mean, and the tests for a
change assumed the noise of unweighted rows.

**Fix:** A row with k times the mean weight is k times as likely to be sampled, which at most doubles the
sample. Each cell's variance comes from its squared residuals.

**Test:** `tests/service/test_calibration.py::test_heavy_tailed_weights_give_calibrated_predictions`.
