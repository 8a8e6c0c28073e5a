# String statistics mixed two notations of time

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A range took all or none of the rows of a Parquet file in which `20260305T101500Z` became `2026-03-05T10:15:00Z`.

**Cause:** The lowest and the highest string were taken for the bounds of the times.

**Fix:** They count only if they share the year and its separator, since every string between them then does. Otherwise the rows
decide. Comparing only the two notations would miss a third one across a new year.

**Test:** `tests/data/times/test_row_times.py::test_a_range_has_its_rows_if_text_changes_its_notation`
