# A list of dated inputs ignored their dates

**Found by:** a model that tested release 785eb06d.

**Symptom:** With two regions in `data.train`, the week was trained twice in turn and diverged.

**Cause:** Only the files of each entry were sorted.

**Fix:** If all files have dates, all are sorted together. A unit test expected the old order, and now expects this one.

**Test:** `tests/data/times/test_row_times.py::test_dated_entries_of_a_list_are_sorted_together`
