# Filtered first rows hid a derived time

**Found by:** a model that tested release 785eb06d.

**Symptom:** Large text was refused for having no time.

**Cause:** Only 32 KiB of each file were read, of which the filter kept nothing.

**Fix:** The read grows until it has a kept row, within `data.max_search_mb`.

**Test:** `tests/data/times/test_row_times.py::test_files_whose_first_rows_are_filtered_are_ordered_by_time`
