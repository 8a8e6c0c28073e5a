# A schedule did not wait if only `data.holdout_range` had `{date}`

**Found by:** a model that tested release 785eb06d.

**Symptom:** The gate judged a night on a sixth of its holdout day.

**Cause:** The path counted as fixed, because only `train_range`, the filter and derived columns were checked for templates.

**Fix:** `holdout_range` counts too, and from two earlier runs on, they show whether any path grows.

**Test:** `tests/service/scheduling/test_layouts.py::test_growing_directory_is_awaited_without_a_train_range`
