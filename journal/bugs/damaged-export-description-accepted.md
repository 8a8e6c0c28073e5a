# A damaged description was accepted

**Found by:** a model that tested serving independently.

**Symptom:** One flipped bit in a `hash_key` changed all predictions without an error.

**Cause:** The digest covered only the values of the tensors.

**Fix:** The description has a `checksum` of its own text and of the tensors' names, dtypes and shapes. It is not a
second metadata key, because safetensors writes those in a random order. Exports of earlier releases have none, and load
as before.

**Test:** `tests/models/serving/test_export_integrity.py::test_flipped_bit_in_the_header_is_refused_or_has_no_effect`.
