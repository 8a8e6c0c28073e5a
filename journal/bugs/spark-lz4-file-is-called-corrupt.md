# An intact LZ4 file of Spark was called corrupt

**Found by:** a model that tested files from PySpark 4.3.0 with `compression="lz4"`.

**Symptom:** A dictionary page of about 650 KB gave "corrupt or truncated Parquet data", without a remedy.

**Cause:** Hadoop's codec divides a page above about 256 KiB into several chunks of one block. Arrow accepts only one chunk per block
([apache/arrow#43745](https://github.com/apache/arrow/issues/43745), open). pyarrow and Polars failed on the file, and DuckDB read it.

**Fix:** The error names that cause and three codecs that work, and the input reference has the limit. The file is still refused: reading it
would take a second Parquet decoder. Arrow has one message for such a page and for a corrupt one, so the error names both.

**Cost:** None.

**Test:** `test_lz4_page_that_arrow_cannot_decompress_names_other_codecs` in `tests/data/formats/parquet/test_parquet_footers.py`. It
corrupts a block, because pyarrow cannot write Hadoop's chunks.
