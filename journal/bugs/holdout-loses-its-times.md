# A holdout lost its times

**Found by:** a model that tested release 785eb06d.

**Symptom:** Immature rows were evaluated, with a calibration of 2.

**Cause:** Any error while the times were measured counted as a holdout without times. `evaluate` judged by the largest file
alone.

**Fix:** With a label delay, the error stands unless no file has the column. Plain numbers are refused, as in the training rows.

**Test:** `tests/data/times/test_row_times.py::test_only_a_holdout_without_the_time_column_is_used_whole`
