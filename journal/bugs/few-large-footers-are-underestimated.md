# A few Parquet files with large footers are underestimated

**Found by:** a model that fixed a related bug.

**Symptom:** Among 400 files with footers of 560 bytes, one of 194 kB is not counted in the planned memory. A
far larger one can exhaust a worker's memory, which was not run.

**Cause:** The planner uses the layout of a typical file.

**Status:** open. No fix was tried. Resume with a larger `--memory-mb`.

**Test:** `tests/data/arrow/test_parquet_footers.py::test_layout_has_the_largest_footer`, expected to fail.
