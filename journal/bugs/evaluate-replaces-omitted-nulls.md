# `evaluate` gave a serving value to JSON records that omit a null

**Found by:** a model that tested release 785eb06d.

**Symptom:** On the run's own holdout, the log loss and the calibration were far worse than the run's.

**Cause:** A request that lacks a key gets the serving value, and `evaluate` applied that rule to each logged record.

**Fix:** A serving value applies only to a file that lacks the column, by the test with which training finds a column.
Rows that are passed as dicts are requests, and keep the rule of `predict`.

**Test:** `test_serving_value_applies_only_to_a_file_without_the_column` in
`tests/service/serving/test_evaluation_input.py`.
