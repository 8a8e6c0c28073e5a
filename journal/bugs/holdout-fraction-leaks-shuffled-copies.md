# `holdout_fraction` leaked shuffled copies of rows with repeated features

**Found by:** a model that tested the served model independently.

**Symptom:** Five shuffled copies of one file reported an AUC of 0.844 for a model that has 0.765.

**Cause:** Where independent rows have equal features, the hash includes the preceding rows, which a shuffle
changes. Hashing the features alone gives an AUC of 0.499 (`journal/holdout-fraction.md`).

**Fix:** If one number divides the counts of most distinct rows, that many occurrences of a row share a hash.
Independent rows never have such counts, so their holdout is unchanged. The run above reports 0.763 for 0.762
(measured). A warm start does this only if its base did, because another hash would move rows to the other side.

**Status:** fixed by `data.row_id`. A job without that key is refused if an unused column reveals the copies
(`tuning-overfits-copies-of-frequent-rows.md`). Otherwise no fix exists above 64 MiB, where a sample does not show the counts,
or if the number of copies varies. Five
rows of one user with a click may then be one event that was delivered five times, which belongs on one side, or
five events, which must be divided.

**Test:** `tests/service/test_holdout_leaks.py::test_copies_of_rows_with_repeated_features_are_on_one_side`. The
next test has the key.

**Still open:** Without `data.row_id`, the AUC is 0.86 with varying copy counts and 0.87 on a large input, where the
true click rates give 0.80 (measured).
`tests/service/test_holdout_leaks.py::test_shuffled_copies_without_a_row_id_are_on_one_side` is expected to fail.
