# The end of a compressed file was never sampled

**Found by:** a model that tested formats independently.

**Symptom:** Clicks that were appended to a zstd file were not detected, and training diverged.

**Cause:** Only a range that ended at the last stored byte had the text beyond the estimated ratio.

**Fix:** Offsets follow the decompressor's progress, so no ratio is stored. The sample includes the input's last rows.

**Test:** `tests/data/order/test_runs.py::test_late_clicks_are_spread_over_the_rounds`.
