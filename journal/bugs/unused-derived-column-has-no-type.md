# `evaluate --segment` and `score --keep-column` refused an unused derived column

**Found by:** a model that tested release 785eb06d.

**Symptom:** The error was that the feature spec has no type for an input of the expression.

**Cause:** An export keeps all of `data.derived`, but has types only for the expressions that training evaluated.

**Fix:** `add_expression_types` samples the missing types from the input, and keeps those of training.

**Test:** `test_derived_column_that_training_has_not_used_is_a_segment_and_a_kept_column` in
`tests/service/serving/test_evaluation_input.py`.
