# One page per column exhausted a worker's memory

**Found by:** a model that tested file formats independently.

**Symptom:** 6 million rows of 20 string columns from fastparquet stalled at version 0, with workers killed at
1,536 MB.

**Cause:** fastparquet writes a whole column chunk as one page. The page decoder decompressed and hashed the
whole page of every column at once.

**Fix:** A data page above 2 MiB is downloaded, decompressed and split into parts of about 0.5 MiB. pyarrow
streams zstd, gzip and Brotli. Neither it nor cramjam streams raw Snappy, so a kernel that only reads finds
element boundaries, and cramjam decompresses each block behind a literal of the preceding 64 KiB. A copy from
further back falls back to the whole page. A large page costs further copies, and is downloaded twice if it
has a checksum; that was not timed. Definition levels, of about a bit per row, stay whole. So do dictionaries
and the pages that pyarrow decodes (LZ4, nested columns, delta encodings), which inspection measures for the
planner.

**Test:** `tests/data/formats/parquet/test_parquet_large_pages.py`.
