# An independent holdout is refused as a copy of aggregated rows

**Found by:** a model that fixed a related bug.

**Symptom:** The run fails with "data.holdout repeats rows of data.train" if the training rows are counts and
the features nearly determine the label. Of ten generated inputs, only the two without label noise were refused.

**Cause:** Each combination occurs once in training and has the same label in the holdout, as a copy would.

**Status:** fixed by `data.row_id`, which the refusal names. Without ids, no fix exists. Two prototypes changed the rows that `check_overlap` gets. One counts a
row as often as its weight, and the other hashes the weight with the features. Refusals in 10 seeds (measured):

| Training rows | Holdout | Expected | Today | Weight as count | Weight hashed |
| --- | --- | --- | --- | --- | --- |
| Counts | Independent single rows | 0 | 10 | 0 | 10 |
| Counts | Independent counts | 0 | 10 | 0 | 10 |
| Counts | Copied counts | 10 | 10 | 0 | 10 |
| Counts | Single rows that were counted | 10 | 10 | 10 | 10 |
| Sampling weight 10 | Copies | 10 | 10 | 0 | 10 |
| Sampling weight 10 | Copies with weight 1 | 10 | 10 | 0 | 0 |

The first fixes the refusal but accepts copied holdouts, whose metrics would silently overstate the model. A job
does not say whether its weights are counts. Neither prototype was kept.

**Test:**
`tests/models/test_default_quality.py::test_independent_holdout_of_aggregated_rows_with_determined_labels_is_accepted`.

**Still open:** The holdout is refused without `data.row_id`, even with `weight_kind = "count"`.
`tests/models/test_default_quality.py::test_independent_holdout_of_aggregated_rows_is_accepted_without_a_row_id` is
expected to fail.
