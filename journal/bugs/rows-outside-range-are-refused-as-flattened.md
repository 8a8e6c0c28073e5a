# Flattened rows outside the range refuse a run

**Found by:** a model that tested [the exemption of filtered rows](filtered-rows-are-refused-as-flattened.md).

**Symptom:** A file has rows with a null `device` and a flat `device.os` only before `data.train_range`. If the filter reads `device['os']`, the job is refused.

So was one whose filter dropped them with `CASE` or `if`, and `evaluate` if the time came from the object.

**Cause:** `_may_keep_rows` in `data/formats/tables.py` ignored the time ranges, and `mask_conditions` knew only AND, OR and NOT. The readers
that only measure times have no ranges, and `has_time_column` has no filter.

**Fix:** A flattened row's time is computed without the filter, unless it depends on the object. `mask_conditions` follows the branches of `CASE`
and `if`. The readers of times leave the refusal to the one that selects rows, and include the flattened rows in a file's bounds.
Evaluating the filter on an object that is rebuilt from the flat columns was rejected without a trial: pandas has changed their types, and
inspection would take the rebuilt text for a sample of the column.

**Test:** `test_flattened_rows_outside_the_range_are_accepted` and `test_flattened_rows_whose_object_has_the_time_need_a_filter_that_drops_them`
in `tests/service/serving/test_flat_columns.py`, and the filters in `tests/data/arrow/test_flattened_members.py`.

**Cost:** The time of flattened rows is evaluated once more.
