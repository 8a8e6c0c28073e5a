# Nanoseconds were rounded up in text

**Found by:** a model that tested release 785eb06d.

**Symptom:** With a window from 0, half of the simultaneous events in Parquet preceded their rows in JSON.

**Cause:** Text passed through seconds as a float, and was rounded to the nearest microsecond.

**Fix:** Text is parsed to integers and rounded down, like Parquet.

**Test:** `tests/data/times/test_row_times.py::test_a_row_has_its_stored_time`
