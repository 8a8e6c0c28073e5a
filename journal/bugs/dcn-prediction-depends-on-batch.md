# A `dcn` model gave a row other bits in a request

**Found by:** a model that tested commit 785eb06d.

**Symptom:** 124 of 300 predictions differed from those of the file, by up to 5e-8.

**Cause:** PyTorch's matrix products sum in an order that depends on the row count.

**Fix:** Prediction calls the module with exactly 128 rows, and pads the last block with its first row, whose lists are cut to one
value. All 3,000 rows of one table kept the bits of 785eb06d (measured on one CPU type).

**Cost:** A large table takes 9.3, 12.8 and 8.4 µs of CPU time per row, against 4.0, 4.7 and 4.8 µs. A single row takes 2.4, 2.8 and
1.4 ms, against 1.0, 2.4 and 1.6 ms (measured alternately on a loaded machine, 15 fields). Blocks of 512 rows would keep the first
figure, and compute four times as much padding for a request. They were not measured.

**Test:** `test_row_has_the_same_bits_in_a_request_of_any_size` in `tests/models/families/pytorch/test_served_model.py`.
