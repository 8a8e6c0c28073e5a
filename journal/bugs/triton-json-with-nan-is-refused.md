# `serve` refused NaN in JSON

**Found by:** a model that tested commit 785eb06d.

**Symptom:** Triton's client got "JSON is malformed" for a batch with a missing number.

**Cause:** It writes the tokens `NaN` and `Infinity`, which msgspec does not parse.

**Fix:** Python's parser reads a body that has them. Replacing them by null would lose a NaN that an expression tells from null.

**Test:** `test_independent_client_may_send_nan_and_padded_lists` in `tests/service/serving/test_server.py`.
