# A Parquet file without rows and columns failed a job

**Found by:** a model that tested file formats independently.

**Symptom:** An empty pandas or Polars frame among the files gave "no column is named 'clicked'".

**Cause:** The cursor resolved the job's columns before it counted the rows.

**Fix:** A file whose total and row groups all declare 0 rows gets a cursor that needs no columns.

**Test:** `test_file_without_rows_needs_no_columns` in `tests/data/formats/parquet/test_parquet_footers.py`.
