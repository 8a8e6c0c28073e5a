# Shuffling a plain and a gzip file took quadratic time

**Found by:** a model that tested formats independently.

**Symptom:** A job of 24 s had committed 1 of 12 rounds after 330 s.

**Cause:** The block size followed from the unit size of the median byte, which was 0, so the gzip file was decoded
again for each of many blocks.

**Fix:** The layout has the mean unit size over all bytes, to which the skipped bytes are proportional.

**Test:**
`tests/data/sampling/test_sample_coverage.py::test_shuffled_blocks_are_large_if_a_minority_of_the_bytes_is_compressed`.
