# One very heavy row miscalibrates the other rows

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** One negative row weighs as much as the other 200,000. Its value is predicted at 0.23 for a true
0.17, and another value at 0.28 for 0.50 (measured).

**Cause:** A row gets one step of at most 65,536 units. The fitted intercept then corrects the weighted mean by
lowering all rows.

**Status:** Fixed by [a refusal](../weight-kinds.md#dominated-weights). Computing the unit weight from weights that are capped at a thousandth of their sum gave 0.31 for both
values, and 32 epochs gave 0.19 and 0.42. On logs with a signal, the cap lowered the normalized entropy from 1.04 to
0.96 for a heavy negative row, but only from 2.28 to 1.32 for a positive one, so it was not adopted.

The related calibration of 0.68 after dropping 99% of the negatives did not
reproduce: one generated input gave 1.01 on 1 shard and 1.02 on 64.

**Test:**
`tests/models/test_default_quality.py::test_very_heavy_row_does_not_lower_the_prediction_of_another_value`.
