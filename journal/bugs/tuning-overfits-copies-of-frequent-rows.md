# Tuning overfits on copies of rows whose features are frequent

**Found by:** a model that reproduced the known issues.

**Symptom:** One file has 5,000 rows with 1,000 combinations of features. With defaults, 1, 2, 4 and 16 copies
of it give a normalized entropy of 0.94, 0.94, 1.17 and 1.44 on new rows, without an error (measured). A larger
input of 16 equal partitions [diverged](plan-accepts-unfinishable-partitions.md), which did not reproduce with
up to 20,000 rows in each.

**Cause:** Equal features also occur with different labels, so `identify_copies` finds no copies. The trials
then reward memorizing, and chose 3 crosses and 8 epochs for 16 copies.

**Status:** open. No fix was tried. Remove the copies. With `tune = false`, 16 copies on 4 shards gave 0.99.

**Test:**
`tests/models/test_default_quality.py::test_copies_of_rows_with_frequent_features_give_a_better_model_than_a_constant`,
expected to fail.
