# A date range repeated the rows of its chain

**Found by:** a model that tested the nightly chain independently.

**Symptom:** After four nights of one day each, a range of five days was a warm start, and trained on four days twice.

**Cause:** Only the files of the base's own run counted as trained on.

**Fix:** The base's promoted ancestors count too, as long as each shares a further file.

**Status:** open for nights that select their rows from the same files by a filter. A file's rows are compared only with
the filter of the last run that has it, since each further filter would need another sample. A test that is expected to
fail shows this.

**Test:**
`tests/service/preparation/test_repeated_rows.py::test_range_that_earlier_nights_have_trained_on_starts_from_scratch`.
