# The gate promoted one of six hours

**Found by:** a model that tested release 785eb06d.

**Symptom:** A six-hourly run whose logs ended after the first hour passed.

**Cause:** Only the hours in which the run had rows were compared.

**Fix:** The usual count covers the whole of the run's last interval.

**Test:** `tests/nightly/test_input_shapes.py::test_only_complete_input_passes`
