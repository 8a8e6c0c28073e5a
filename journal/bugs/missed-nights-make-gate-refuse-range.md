# Missed nights make gate refuse range

**Found by:** a model that tested the operator's tools independently.

**Symptom:** A job with a date range misses so many nights that the next one is a warm start.
Later nights start from scratch and are refused, with a range of two or three days repeatedly.

**Cause:** Only the overlap with the served chain decides on a warm start, and that chain has more days than the next window.

**Fix:** A date range in a path never continues a model that was trained from scratch on several paths. `data.train_range`
declares a range that continues.

**Test:** `tests/nightly/test_chain.py::test_date_range_starts_from_scratch_after_missed_nights`.
