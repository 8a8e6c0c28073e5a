# Rows that a further label sorts were not mixed

**Found by:** a model that tested release 785eb06d.

**Symptom:** With the unclicked rows first and the click as the second label, its head had a normalized entropy of 29.

**Cause:** The choice of the order read only the first label.

**Fix:** Each head's sampled rows are tested. A resident input interleaves the combinations of all labels, which keeps the time
order within each. A larger one shuffles its blocks, because the tasks count only the first label.

**Test:** `test_rows_may_be_sorted_by_any_label` and the next test in `tests/models/families/deepfm/test_head_quality.py`.
