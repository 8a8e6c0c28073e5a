# A sparse input of a cross is required after training on Parquet

**Found by:** a model that tested the fixes after release 785eb06d, which has this bug too.

**Symptom:** Half of the training rows had a null `coupon`, but a dict without that key is refused. After training on JSON
lines, it is scored.

**Cause:** The export's `object_paths` lack `MISSING` for a Parquet column that only a cross reads.

**Status:** open, and no fix was tried. Passing the key as None avoids it.

**Test:** `test_sparse_input_of_a_cross_may_be_absent_after_training_on_parquet` in
`tests/service/serving/test_request_invariance.py`, which is expected to fail.
