# Underestimated zstd files in label directories gave a worse model

**Found by:** a model that tested large inputs independently, and saw it once.

**Symptom:** The normalized entropy was 0.941 instead of 0.890.

**Cause:** Not confirmed, since that input was not kept. It has the triggers of both the
[underestimated row count](underestimated-rows-train-at-three-percent.md) and the
[click rate of 0](gzip-label-directories-get-click-rate-zero.md).

**Fix:** Those of the two bugs. Zstd files with unequal ratios in label directories give at least 98% of the gain of Parquet.

**Test:** `tests/service/test_storage_layouts.py::test_layouts_with_reduced_thresholds`, for zstd and partitioned labels.
