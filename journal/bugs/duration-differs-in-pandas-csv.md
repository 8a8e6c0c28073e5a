# A duration had another value in a CSV file of pandas

**Found by:** a model that tested tables independently.

**Symptom:** After training on Parquet, `hour(wait)` differed for the same rows as CSV, and a negative
duration was refused.

**Cause:** The engine reads an Arrow duration as microseconds, but `1 days 01:00:00` as a day and an hour.

**Fix:** From feature version 4, the text is converted to microseconds.

**Test:** `test_duration_has_one_value_in_a_frame_and_in_its_csv_file` in
`tests/data/expressions/test_expression_types.py`.
