# Shrinking the embeddings lost the gain of several epochs

**Found by:** a model that tested the fixes of model quality independently.

**Symptom:** With a real interaction of users and items, and 100 rows per user, 10 epochs of `dcn` on 4 shards had a
normalized entropy of 0.96 instead of 0.81.

**Cause:** The prior grows with the square of the epoch and the accumulator at most linearly, so late epochs shrank
frequent values too.

**Fix:** The prior is [scaled by the trained hash buckets per row](dcn-overfits-in-several-epochs.md).

**Test:** `test_dcn_with_several_epochs_learns_an_interaction_of_frequent_values` in
`tests/models/families/pytorch/test_served_model.py`.
