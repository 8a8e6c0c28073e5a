# A date filter restarted the chain every night

**Found by:** a model that tested the nightly chain independently.

**Symptom:** With `filter = "day = '{date}'"` on a growing directory, 0 of 3 nights were warm starts.

**Cause:** Every file of the base counted as trained on, even if its filter had dropped all of the file's rows.

**Fix:** If the runs share files and either has a filter, the share is that of the sampled rows that both filters keep.
Comparing the filters' texts was rejected, because a sliding window has another text every night. The cost is one more
sample of the input at submission.

**Test:** `tests/service/submission/test_repeated_rows.py::test_filter_that_selects_a_new_day_continues_the_chain`.
