# `serve` refused a list value in brackets

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `[red shoes]` in a tensor of width 1 got the status 400.

**Cause:** Its first character made it a serialized list.

**Fix:** Only numbers, quotes or commas in brackets do.

**Test:** `test_value_in_brackets_needs_no_padding` in `tests/service/serving/test_inference_protocol.py`.
