# The intercept was fitted on memorized rows

**Found by:** a model that tested release 785eb06d.

**Symptom:** On stationary logs with a cross of users and items, the fit took a calibration of 1.02 to 0.79.

**Cause:** The logits of rows that the model has memorized are spread more widely than those of new rows, so their mean
prediction is higher.

**Fix:** Each sampled logit is moved back by a multiple of its error until the calibration slope is 1, and the offset is solved
again. In 8 memorizing jobs, that difference was 0.28 to 0.56 of the true bias, and in two more 0.06 and 0.88. So three times it
counts as the bias, at most the difference from a constant. Since that is rough, it only moves the offset toward 0, and only if
it exceeds 0.04. Calibration on new rows (measured, one run each, and all of these decided the rule):

| Job | No fit | Before | Negative rows only | Now |
| --- | --- | --- | --- | --- |
| The reported job, two seeds | 0.975, 0.943 | 0.820, 0.762 | 1.053, 0.999 | 0.975, 0.943 |
| The same on 8 shards | 0.956 | 0.908 | 0.818 | 0.956 |
| 4 epochs | 1.049 | 0.909 | 1.053 | 1.011 |
| 4 epochs at high rates | 0.919 | 0.875 | 1.074 | 0.895 |
| No cross, a click rate of 10% | 1.088 | 1.000 | 1.107 | 1.000 |
| Criteo sample | 1.019 | 1.001 | 1.096 | 1.001 |
| Frappe | 0.997 | 0.989 | 1.287 | 0.997 |

Fitting the odds of the negative rows alone failed at high click rates. Rows that training never sees would be exact, but every
row must be trained on.

**Test:** `test_intercept_of_memorized_rows_keeps_the_calibration_of_new_rows` in
`tests/models/evaluation/test_constant_comparison.py`.
