# Delayed labels failed a healthy regression

**Found by:** a model that tested the changes to serving independently.

**Symptom:** A `torch` regression of revenue failed with "training diverged" if the last hour had almost no sales yet.

**Cause:** The constant's loss was measured only on the last rows, where labels of 0 made it far lower than on the whole
input.

**Fix:** As for clicks, the limit is the higher of that loss and an expected one. The latter is the loss for a label
whose squared distance from the mean is the variance of all labels plus the squared shift of the last rows' mean.
Dropping only the comparison with the untrained module would not suffice, since an output of 0 is perfect on such rows.
The cost is a looser guard for an absolute loss on heavy-tailed labels.

**Test:** `test_regression_whose_last_labels_are_delayed_has_not_diverged` in
`tests/models/families/pytorch/test_served_model.py`.
