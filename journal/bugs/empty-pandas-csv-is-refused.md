# The CSV file of an empty data frame refused the job

**Found by:** a model that tested the clients after release 785eb06d.

**Symptom:** `pd.DataFrame([]).to_csv(path)` beside other files gave "no column is named 'clicked'".

**Cause:** That file has only `""`, the name of the index, which was matched as a header.

**Fix:** A file with only that line is empty, unless `data.column_names` makes it a row.

**Test:** `test_csv_file_of_a_frame_without_columns_is_empty` in `tests/data/formats/test_ordinary_records.py`.

**Cost:** None.
