# A sparse input of a cross is required after training on Parquet

**Found by:** a model that tested the fixes after release 785eb06d, which has this bug too.

**Symptom:** Half of the training rows had a null `coupon`, but a dict without that key is refused. After training on JSON
lines, it is scored.

**Cause:** The Parquet decoder gives a null an entry in its dictionary, which `null_count` ignores. So the export's
`object_paths` lacked `MISSING` for a column that only a cross or an expression reads.

**Fix:** `observe_inputs` also counts the null entries that a row uses.

**Cost:** One pass over the indices of such a column, if its dictionary has a null.

**Test:** `test_sparse_input_of_a_cross_may_be_absent_after_training_on_parquet` in
`tests/service/serving/test_request_invariance.py`.
