# `score --keep-column` refused Parquet beside text files

**Found by:** a model that tested the fixes after release 785eb06d, as a lead.

**Symptom:** An integer id in Parquet and CSV files gave "a kept column has different types".

**Cause:** A column of text is a string, and Arrow has no common type for strings and numbers.

**Fix:** The column has strings if any sampled file has. Parsing the text as the Parquet type was rejected, because `007` would fail the run.

**Test:** `test_kept_column_of_parquet_beside_text_has_strings` in `tests/service/serving/test_scoring.py`.

**Cost:** Parquet files that disagree between strings and numbers are accepted too. A whole struct still cannot be kept beside text.
