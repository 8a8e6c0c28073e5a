# Rows beyond the estimated count trained at 3% of their weight

**Found by:** a model that tested workers independently.

**Symptom:** Daily zstd files gave an AUC of 0.689 instead of 0.746.

**Cause:** The ratio of the first MiB gave too low a row count, and the step decay stayed at its floor after that
count.

**Fix:** Offsets follow the decompressor's progress, so no ratio is stored. Rows are counted up to 1 GiB, and above
that the steps grow again after an end that came too early.

**Test:** `tests/models/families/fm/test_step_decay.py`,
`tests/data/sampling/test_sample_coverage.py::test_row_count_holds_for_unequal_compression_ratios`.
