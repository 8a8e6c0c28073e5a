# With one shard, `round_count` changed the model

**Found by:** a model that tested the workers independently.

**Symptom:** 2 and 5 rounds gave different digests for a large input in a mixed order, and for
`holdout_fraction` on features with few values.

**Cause:** The shuffled windows and the state of the split's hash both began anew in each task.

**Fix:** One shard's windows lie on a fixed grid, of which each round takes whole windows. The split is
[hashed in file order](holdout-fraction-rows-trained-in-later-epochs.md).

**Test:** `tests/data/test_estimate_independence.py` and `tests/data/holdout/test_split_cursor.py`.
