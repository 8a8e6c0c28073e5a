# `evaluate` read other writers' text by the rules of the training files

**Found by:** a model that tested release 785eb06d.

**Symptom:** After training on TSV with `quoting = "none"`, the quotes of a CSV file were hashed, and the log loss was
0.589 instead of 0.546. A job with `delimiter` refused other delimiters, and one with named Criteo columns its own
files.

**Cause:** One flag meant both that rows need no label and that files may have any format. `evaluate` needs labels, so
it lacked the second.

**Fix:** `FeatureSpec.accepts_any_format` selects the format detection of `predict`, also for the readers of times and
join keys.

**Test:** `test_every_format_has_the_metrics_of_its_predictions` and
`test_criteo_text_with_named_columns_has_the_metrics_of_its_predictions` in
`tests/service/serving/test_evaluation_input.py`.
