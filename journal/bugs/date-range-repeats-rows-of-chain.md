# A date range repeated the rows of its chain

**Found by:** a model that tested the nightly chain independently.

**Symptom:** After four nights of one day each, a range of five days was a warm start, and trained on four days twice.

**Cause:** Only the files of the base's own run counted as trained on.

**Fix:** The base's promoted ancestors count too, as long as each shares a further file or row. With filters, each
ancestor takes one sample, in which rows that a later run's filter also keeps do not count again. A night of one new day
shares no row with its base, and so still takes one sample. A window that has no sampled row of its base ends the search
too, although it may have those of older nights.

**Test:** `tests/service/submission/test_repeated_rows.py`.
