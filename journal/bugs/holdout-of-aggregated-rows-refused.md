# An independent holdout is refused as a copy of aggregated rows

**Found by:** a model that fixed a related bug.

**Symptom:** The run fails with "data.holdout repeats rows of data.train" if the training rows are counts and
the features nearly determine the label. Of ten generated inputs, only the two without label noise were refused.

**Cause:** Each combination occurs once in training and has the same label in the holdout, as a copy would.

**Status:** open. No fix was tried. Use `holdout_fraction`.

**Test:**
`tests/models/test_default_quality.py::test_independent_holdout_of_aggregated_rows_with_determined_labels_is_accepted`,
expected to fail.
