# The limit on a request's values missed nested and empty tensors

**Found by:** a model that tested commit 785eb06d.

**Symptom:** A repeated list element gave 30 million values with status 200. The shape [0, 2^62] gave status 500.

**Cause:** A nested value counted once per 16 bytes, and the width was multiplied by 0 rows.

**Fix:** Nested values are counted, to a limited depth, and an empty tensor counts as one row.

**Test:** `test_request_without_a_known_meaning_is_refused` in `tests/service/serving/test_inference_protocol.py`.
