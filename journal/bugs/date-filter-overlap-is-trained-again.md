# The overlap of two date filters is trained again

**Found by:** a model that tested release 785eb06d

**Symptom:** With `data.time` and a filter for 28 hours, each night trained on 4 hours for the second time.

**Cause:** Only times that were read with an equal filter counted as trained.

**Fix:** The same evaluation of the earlier filters as for [postponed rows](date-filter-drops-late-rows.md). It also
divides an hour if its trained rows all precede or follow the new ones.

**Test:** `test_overlap_of_a_date_filter_is_left_out` in `tests/nightly/test_late_rows.py`.
