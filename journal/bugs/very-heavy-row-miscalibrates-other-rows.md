# One very heavy row miscalibrates the other rows

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** One negative row weighs as much as the other 200,000. Its value is predicted at 0.23 for a true
0.17, and another value at 0.28 for 0.50 (measured).

**Cause:** A row gets one step of at most 65,536 units. The fitted intercept then corrects the weighted mean by
lowering all rows.

**Status:** open. No fix was tried. The related calibration of 0.68 after dropping 99% of the negatives did not
reproduce: one generated input gave 1.01 on 1 shard and 1.02 on 64.

**Test:**
`tests/models/test_default_quality.py::test_very_heavy_row_does_not_lower_the_prediction_of_another_value`,
expected to fail.
