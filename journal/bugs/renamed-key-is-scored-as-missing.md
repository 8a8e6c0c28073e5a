# One null in training disabled the check for a renamed key

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** Dicts with `site_name` instead of `site` had an AUC of 0.50 instead of 0.91.

**Cause:** Any key that was ever missing in training could be absent from all dicts.

**Fix:** If the dicts or nested objects have a key that the model does not read, an absent feature is required if under 0.1% of the
training rows lacked it. Refusing an absence from improbably many rows was tried and undone: the rows of an auction share
their context, so 30 candidates of an anonymous user were refused.

**Status:** open for a key that training lacked more often, and no rule on a request can close it. The dict
`{"ad": 1, "site_name": "a.com"}` is also a valid request that lacks a site and has an unrelated key, such as a referrer's name.
A list of the unused columns of training would not tell the two apart, because requests usually have keys that no log has, such as
a candidate's id. Nor would the value, since a referrer is one of the sites. Either rule would refuse ordinary requests.

**Test:** `test_renamed_key_is_refused_although_training_had_nulls` in
`tests/service/serving/test_request_invariance.py`.
It is expected to fail for such a key.
