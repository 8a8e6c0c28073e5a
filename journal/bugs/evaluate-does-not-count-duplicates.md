# `evaluate` did not count duplicates

**Found by:** a model that tested release 785eb06d.

**Symptom:** `filtered_row_count` lacked them, contrary to its documentation.

**Cause:** The join's count never reached the result.

**Fix:** It is added.

**Test:** `tests/service/serving/test_evaluation.py::test_each_head_has_its_closed_rows_from_columns_or_from_events`
