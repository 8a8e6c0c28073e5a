# `data.time` and `data.row_id` failed on Criteo text

**Found by:** a model that tested release 785eb06d.

**Symptom:** Valid rows had a wrong field count, or the job ended with `ValueError`.

**Cause:** The readers of times and keys replaced the features, which define the positions of the columns.

**Fix:** `name_criteo_columns` first turns those positions into column names.

**Test:** `tests/service/submission/test_joining.py::test_criteo_text_has_a_time_and_a_row_id`
