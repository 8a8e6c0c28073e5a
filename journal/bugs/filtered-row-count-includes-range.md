# `filtered_row_count` included rows outside the range

**Found by:** a model that tested the clients. Release 785eb06d has the bug too.

**Symptom:** A job without a filter whose range selected one of three days reported 3,986 filtered rows if they were in one file, and 0 with a file for each day.

**Cause:** The reader has one count for the rows that the filter and the ranges drop, and never opens a file that is wholly outside the range.

**Fix:** A job without a filter reports 0.

**Still open:** With both, the count includes a divided file's rows outside the range. No model is affected. The filter applies before the time is
derived, because a dropped record, such as one of another kind, need not have a valid time. So the reader cannot tell whether a filtered row is in the
range. Counting the filtered rows of the whole input instead would read the files that the range exists to skip.

**Test:** `tests/data/times/test_filtered_row_count.py`, with an expected failure.
