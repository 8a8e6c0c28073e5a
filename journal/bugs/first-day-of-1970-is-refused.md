# A timestamp on the first day of 1970 was malformed

**Found by:** a model that tested release 785eb06d.

**Symptom:** One click from a reset clock failed a job on JSON or CSV.

**Cause:** Text below 86,400 seconds was taken for a time of day.

**Fix:** The parser's own result says whether the text has a date.

**Test:** `tests/data/times/test_row_times.py::test_a_row_has_its_stored_time`
