# A few Parquet files with large footers are underestimated

**Found by:** a model that fixed a related bug.

**Symptom:** Among 400 files with footers of 560 bytes, one of 194 kB is not counted in the planned memory. A
far larger one can exhaust a worker's memory, which was not run.

**Cause:** The planner used the layout of a typical file.

**Fix:** It uses the most demanding of the files that inspection opens, which include the 16 largest Parquet files.

**Status:** Open for a file that is neither sampled nor among those. Finding it takes a request for every file.

**Test:** `tests/data/arrow/test_parquet_footers.py::test_layout_has_the_largest_footer`.
`test_large_footer_of_a_small_file_is_planned` in `tests/data/inspection/test_memory_sizes.py` is expected to fail.
