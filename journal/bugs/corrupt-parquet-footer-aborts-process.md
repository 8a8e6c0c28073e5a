# A corrupt Parquet footer aborted the process

**Found by:** a model that inverted bits in input files.

**Symptom:** `train` ended with SIGABRT and named no file.

**Cause:** pyarrow's `RowGroupMetaData.column` does not translate the C++ exception for inconsistent chunk
metadata.

**Fix:** Before that call, a reader opens the job's column chunks with a batch of 0 rows, which reads nothing
and raises a Python error. It takes 4 µs per chunk (measured). The test also found that a negative page offset
reached the store as a negative range, which is refused too.

**Test:** `test_inverted_footer_bit_gives_all_rows_or_an_error_that_names_the_file` in
`tests/data/formats/parquet/test_parquet_footers.py`.
