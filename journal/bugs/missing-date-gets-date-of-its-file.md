# A missing date became that of its file

**Found by:** a model that tested release 785eb06d.

**Symptom:** In daily files, rows without a date were trained on as mature.

**Cause:** Readers skipped the column if a file's bounds were equal.

**Fix:** `InputFile.may_lack_times` records whether nulls are possible, and then the column is read.

**Test:** `tests/data/times/test_row_times.py::test_a_row_has_its_stored_time`
