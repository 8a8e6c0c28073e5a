# A `dcn` model gave a row other bits in a request

**Found by:** a model that tested commit 785eb06d.

**Symptom:** 124 of 300 predictions differed from those of the file, by up to 5e-8.

**Cause:** PyTorch's matrix products sum in an order that depends on the row count.

**Fix:** Prediction calls the module with exactly 128 rows, and pads the last block with its first row, whose lists are cut to one
value. COST_DCN

**Test:** `test_row_has_the_same_bits_in_a_request_of_any_size` in `tests/models/families/pytorch/test_served_model.py`.
