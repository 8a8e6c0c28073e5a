# `serve` scored Base64 text as unseen values

**Found by:** a model that tested commit 785eb06d.

**Symptom:** A tensor with `content_type = "base64"` got status 200 and wrong predictions.

**Cause:** Unknown parameters were ignored, also those that change the meaning of the data.

**Fix:** Such a content type, shared memory and `classification` get status 400.

**Test:** `test_request_without_a_known_meaning_is_refused` in `tests/service/serving/test_inference_protocol.py`.
