# Flattened rows outside the range refuse a run

**Status:** open, and a regression from 785eb06d. No fix was tried yet.

**Found by:** a model that tested [the exemption of filtered rows](filtered-rows-are-refused-as-flattened.md).

**Symptom:** A file has rows with a null `device` and a flat `device.os` only before `data.train_range`. If the filter reads `device['os']`, the job is refused.

**Cause:** `_may_keep_rows` in `data/formats/tables.py` ignores the time ranges.

**Test:** `test_flattened_rows_outside_the_range_are_accepted` in `tests/service/serving/test_flat_columns.py` is expected to fail.
