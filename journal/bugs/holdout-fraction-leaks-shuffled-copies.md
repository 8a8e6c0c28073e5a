# `holdout_fraction` leaks shuffled copies of rows with repeated features

**Found by:** a model that tested the served model independently.

**Symptom:** Five shuffled copies of one file reported an AUC of 0.844 for a model that has 0.765.

**Cause:** Where independent rows have equal features, the hash includes the preceding rows, which a shuffle
changes.

**Status:** open. Five rows of one user with a click may be one event that was delivered five times, which
belongs on one side, or five events, which must be divided. Hashing the features alone gives an AUC of 0.499
(`journal/holdout-fraction.md`). Hashing the k-th occurrence of a row in its file would keep whole shuffled
files together, but would also hold out a user's first click of every day. That all counts are multiples of
five shows only in a complete small input without any other row.

**Test:**
`tests/service/test_holdout_leaks.py::test_shuffled_copies_of_rows_with_repeated_features_are_on_one_side`. It
is expected to fail.
