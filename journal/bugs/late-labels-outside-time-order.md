# Late labels lower the predictions unless the rows are trained in time order

**Found by:** a model that tested the served model independently.

**Symptom:** On 14 days whose labels arrive a day late on average, the calibration is 0.92 with
`shuffle = true`, and 0.93 with files named `REGION/DATE.parquet`. It is 0.99 with `DATE-REGION.parquet`, and
with `region=` and `dt=` directories in either order (measured, one run each).

**Cause:** The intercept's fit looks for missing clicks at the end of the training order. A shuffled run has
them everywhere, and one that reads a region after another has them at the end of each region.

**Status:** open. The fit would need exact label sums by position in the input, which a mixed order does not
keep. That was not built. The error is at most the share of all clicks that are missing.

**Test:** `tests/service/test_calibration.py::test_shuffled_fit_sees_late_labels`. It is expected to fail.
