# Milliseconds as seconds crashed a job

**Found by:** a model that tested release 785eb06d.

**Symptom:** A range or a label delay ended with `OverflowError`.

**Cause:** Years above 9999 could not be formatted.

**Fix:** Messages give such a time as its year, and a default cutoff there is refused.

**Test:** `tests/data/times/test_row_times.py::test_milliseconds_as_seconds_are_refused`
