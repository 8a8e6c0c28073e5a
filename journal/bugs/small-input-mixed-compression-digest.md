# Compressing one file of a small input changed the model

**Found by:** a model that tested formats independently.

**Symptom:** 27 MiB of text were sampled like a large input.

**Cause:** The ratio of the compressed files was applied to the plain ones.

**Fix:** The uncompressed size is measured, which decompresses up to 96 MiB once more.

**Test:** `tests/data/sampling/test_sample_coverage.py::test_small_input_has_no_estimate_of_its_size`.
