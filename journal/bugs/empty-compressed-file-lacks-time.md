# One empty gzip part refused a job with `data.time` or `data.row_id`

**Found by:** a model that tested release 785eb06d.

**Symptom:** The error was that the part has no such column. `score --keep-column` failed likewise.

**Cause:** A file without rows got the Criteo layout, which has only the label and the features.

**Fix:** It gets that layout only if the job reads no other column.

**Test:** `test_compressed_file_without_rows_has_every_column` in `tests/service/serving/test_evaluation_input.py`.
