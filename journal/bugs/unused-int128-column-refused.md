# An unused Int128 column made a Parquet file unreadable

**Found by:** a model that tested file formats independently.

**Symptom:** A valid file from Polars was refused as corrupt.

**Cause:** pyarrow refuses the embedded Arrow schema if any of its fields has more than 64 bits, and has no
option to ignore that schema.

**Fix:** The footer is then decoded with the schema's key renamed, so the types follow from Parquet's own
schema. A job that uses a 16-byte binary column of such a file is refused by name, since the bytes would not
have the hash of the number.

**Test:** `test_int128_column_is_refused_only_if_the_job_uses_it` in
`tests/data/formats/parquet/test_parquet_footers.py`.
