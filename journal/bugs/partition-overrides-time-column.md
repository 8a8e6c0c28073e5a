# A partition overrode the time column

**Found by:** a model that tested release 785eb06d.

**Symptom:** With a timestamp `date` under `date=` directories, all rows had midnight, and 4% of the clicks remained.

**Cause:** Partition values were used without looking at the files.

**Fix:** A directory gives the time only if the file lacks the column, or repeats a notation such as `20260301` that is a date
only there. That costs one read of each file's head or footer outside tables, so the test that forbade any read now forbids only
reading rows.

**Test:** `tests/data/times/test_row_times.py::test_a_row_has_its_stored_time`
