# A decimal with a large scale refused exact values

**Found by:** a model that tested commit 785eb06d.

**Symptom:** With `DECIMAL(38,12)` in training, 0.51 had "more than 12 decimal places" as text or as a float.

**Cause:** Arrow's `round` of a double is inexact above 10 decimal places.

**Fix:** The check scales the value, and rounds it to an integer.

**Test:** `test_exact_text_and_floats_fit_a_decimal_with_a_large_scale` in `tests/service/serving/test_inference_protocol.py`.
