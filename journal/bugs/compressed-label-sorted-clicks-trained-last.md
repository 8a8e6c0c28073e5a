# Half of the clicks of a sorted zstd file were trained last

**Found by:** a model that tested formats independently.

**Symptom:** The AUC was 0.755 instead of 0.777, although the note said "labels interleaved".

**Cause:** The ratio was 2% too low, and all text beyond the estimate was at the file's last offset.

**Fix:** Offsets follow the decompressor's progress, so no ratio is stored.

**Test:**
`tests/data/test_estimate_independence.py::test_equal_ranges_have_equal_row_counts_in_files_with_other_ratios`,
`tests/service/test_storage_layouts.py`.
