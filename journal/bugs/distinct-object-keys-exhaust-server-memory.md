# Objects with distinct keys took quadratic memory

**Found by:** a model that tested commit 785eb06d.

**Symptom:** A request of 0.8 MB with 30,000 objects needed 7 GB.

**Cause:** Objects became a struct with an array of all rows for each key of any row. Lists of dicts were transposed likewise.

**Fix:** Only the keys that the model reads are converted. See [the design](../rows-from-objects.md).

**Test:** `test_distinct_keys_that_the_model_does_not_read_are_not_converted` in `tests/service/serving/test_inference_protocol.py`.
