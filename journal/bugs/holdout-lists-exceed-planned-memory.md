# Longer lists in the holdout exhausted the memory of the evaluation

**Found by:** a model that tested release 785eb06d.

**Symptom:** With up to 2 ids in a training row and up to 100 in a holdout row, workers of 1,769 MB were killed in the
evaluation round.

**Cause:** The planner derived the evaluation's working set from the holdout's row count and the skew of the training
rows.

**Fix:** Inspection also measures the skew of a holdout with lists, and the planner takes the larger working set.

**Test:** `tests/planner/test_holdout_memory.py`.
