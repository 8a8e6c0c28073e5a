# Counts with a minimum above 1 got one epoch

**Found by:** a model that tested aggregated rows independently.

**Symptom:** The log loss was 0.2799, as in 64e03f7, against 0.2753 with 32 epochs.

**Cause:** Counts had to be multiples of the smallest one.

**Status:** Fixed by [`data.weight_kind = "count"`](../weight-kinds.md). Accepting any integers lowered the mean loss of 162 seeded jobs by 0.004 (measured).
[The further epochs of aggregated rows were undone](aggregated-rows-learn-less.md).

**Test:** `test_counts_with_a_minimum_above_one_get_further_epochs` in
`tests/service/submission/test_aggregated_rows.py`.
