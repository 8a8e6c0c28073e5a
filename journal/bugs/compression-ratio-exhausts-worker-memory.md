# Unequal compression ratios exhausted a worker's memory

**Found by:** a model that tested formats independently.

**Symptom:** 286 MiB of partitioned gzip files ran out of 1,769 MB, and the run stalled.

**Cause:** Two thirds of a file were at its last offset, and so in one window.

**Fix:** Offsets follow the decompressor's progress, so no ratio is stored. Rows per byte can still vary, so a window
is read in steps, is permuted early once it has 16 MiB, and is cut at the row that exceeds 32 MiB. This costs about 32
reads per window instead of one per stream.

**Test:** `tests/data/test_estimate_independence.py::test_a_window_is_bounded_if_its_rows_were_underestimated`.
