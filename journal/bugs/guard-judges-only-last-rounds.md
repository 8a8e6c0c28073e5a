# The divergence guard judged only the last rounds

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `shuffle = false` on rows whose clicks come last, a run succeeded with 49 times a constant's loss on its
training rows.

**Cause:** The last rounds had one class, on which the loss was near 0.

**Fix:** Each head is also judged on the intercept's sample of all rounds. After a drift, a good model is worse than a constant
there too, so it passes if it beats a constant on its last rows or on its holdout.

**Test:** `test_sorted_labels_in_file_order_fail_or_give_a_usable_model` in
`tests/models/evaluation/test_constant_comparison.py`.
