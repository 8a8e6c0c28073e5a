# A label delay removed the holdout of another label

**Found by:** a model that tested release 785eb06d.

**Symptom:** A label of events had null metrics, or those of half of its closed rows.

**Cause:** The open times of label columns were cut from the holdout's files.

**Fix:** A holdout with labels of events stays whole, and each row's flags decide. If it has them as columns, as the
input of `evaluate` may, `undelayed_labels` keeps the delay from applying to them.

**Test:** `tests/data/times/test_row_times.py::test_each_head_is_evaluated_on_its_closed_rows`
