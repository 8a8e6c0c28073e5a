# `evaluate` ignored the label delay if the times were numbers

**Found by:** a model that tested release 785eb06d.

**Symptom:** Rows from pandas' `to_json`, which writes epoch milliseconds, were all evaluated despite `--label-cutoff`.
So were rows without a time.

**Cause:** Any kind of time other than an instant was taken as no delay.

**Fix:** Numbers are refused, as in training, because their unit is unknown. An explicit cutoff is refused if a file has
no instants or no label has a window.

**Test:** `test_a_window_that_cannot_be_computed_is_refused` in `tests/service/serving/test_evaluation_input.py`.
