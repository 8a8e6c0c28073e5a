# The join inferred its types from one file

**Found by:** a model that tested commit 785eb06d.

**Symptom:** A derived key lost its leading zeros, so 114 of 1,095 conversions labelled no row. With the filter `publisher <>
'13'`, the join dropped the publisher `013` that the training kept, and 1,636 of 4,185 positive rows were trained as
negatives.

**Cause:** The join took the types of the first batch that raised an error, and no later file could revise them.

**Fix:** Each stream gets its types from the same sample of all files as the training. If the training still chooses other
types for a shared expression, as a warm start can, the join is described again with those. A job with expressions and
`data.row_id` pays for one more sample of its keys.

If the join has wider types, as when only the holdout has `013`, the training takes those of the filter. Describing the join again
with the narrower ones was rejected, because it also reads files that the chain has trained on, which they may not fit.

**Test:** the tests of the join in `tests/data/expressions/test_file_independence.py`.
