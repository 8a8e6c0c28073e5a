# `score` planned no memory for the columns of a Parquet file

**Found by:** a model that tested release 785eb06d.

**Symptom:** On a file with 300 id columns, every worker was killed at 640 MB, and the run stalled.

**Cause:** A cursor holds a dictionary and a page of each column, but `Layout.decoded_size` counted only oversized
pages.

**Fix:** `Layout.column_size` has what the columns need beyond the usual, for `score`, the planner and the sampler
alike.

**Test:** `tests/data/formats/parquet/test_parquet_wide_groups.py`.
