# One huge Parquet value exhausted every worker's memory

**Found by:** a model that audited the input formats.

**Symptom:** A file of 0.6 MB with one string of 1 GB stalled its run at version 0.

**Cause:** Only the mean size of a column's values was limited, and a page was decompressed as a whole.

**Fix:** A split page refuses a value above 64 MiB when it reaches the length prefix. A page that cannot be
split is refused above 512 MiB, from its header. Both errors name the file and the column. Headers are checked
until the rest of the chunk is within the limit, so such a chunk above 512 MiB may be downloaded twice. A first fix
checked only the first 16 MiB, and missed later pages (`test_late_page_that_cannot_be_split_is_limited`).

**Test:** `test_value_above_the_limit_is_refused_with_its_file_and_column` in
`tests/data/formats/parquet/test_parquet_large_pages.py`, and `test_page_that_cannot_be_split_is_measured_and_limited`
in `tests/data/formats/parquet/test_parquet_footers.py`.
