# One null in training disabled the check for a renamed key

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** Dicts with `site_name` instead of `site` had an AUC of 0.50 instead of 0.91.

**Cause:** Any key that was ever missing in training could be absent from all dicts.

**Fix:** If the dicts have a key that the model does not read, the absent one is required if under 0.1% of the training
rows lacked it, or if its absence from all rows has a probability below 1e-12. A few rows with a renamed sparse key
still pass, because an export does not list the unused columns of training.

**Test:** `test_renamed_key_is_refused_although_training_had_nulls` in
`tests/service/serving/test_request_invariance.py`.
