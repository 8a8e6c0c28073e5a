# The gate refused hours whose label delay was no whole number of hours

**Found by:** a model that tested release 785eb06d.

**Symptom:** With a delay of 45 minutes, every second healthy run was refused.

**Cause:** The closed part of the newest hour was compared with a whole hour.

**Fix:** The usual count is prorated to the newly closed time, and compared with all of the run's rows.

**Test:** `tests/nightly/test_input_shapes.py::test_only_complete_input_passes`
