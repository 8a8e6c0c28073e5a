# One small request made the next thousand fail

**Found by:** a model that tested commit 785eb06d.

**Symptom:** With a column that only a cross reads, valid requests got status 500. With a date category too, `serve` exited at its
start, because its warm-up takes both paths.

**Cause:** The drift check concatenated the retained rows of both request paths, and only one of them has `has_members`.

**Fix:** It retains only the hashes, which every path has.

**Test:** `test_request_on_the_general_path_does_not_affect_later_ones` in `tests/service/serving/test_inference_protocol.py`.
