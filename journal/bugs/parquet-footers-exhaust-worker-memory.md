# Cached Parquet footers exhausted a worker's memory

**Found by:** a model that tested large jobs independently.

**Symptom:** With 300 shards on 2 workers and footers of 3 MiB, workers were killed at 2,560 MB. The predicted
peak was 580 MB.

**Cause:** The cursor cache and the read-ahead counted only downloaded bytes, but each cursor holds a decoded
footer of ten times the stored size. The planner had no term for it.

**Fix:** `Layout.decoded_size` counts against the cursor cache and the read-ahead, and the planner adds it for
each stream. The gate opens fewer such files at a time. A shard whose cursor is not cached decodes the footer
again in its next round. The size is that of a typical file, so a few files with much larger footers are
underestimated. Keeping only the job's columns of a footer would need a Thrift rewriter, since pyarrow cannot
project metadata.

**Test:** `test_footers_count_against_the_cursor_cache` and
`test_planned_memory_includes_large_footers_and_pages` in `tests/data/formats/parquet/test_parquet_footers.py`.
