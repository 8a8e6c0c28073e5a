# A duration lost its unit among other Python types

**Found by:** a model that tested serving independently.

**Symptom:** A `numpy.timedelta64` of 2,000 ms predicted 0.050 beside a `timedelta`, and 0.485 alone.

**Cause:** It was converted to the text of its count.

**Fix:** It is converted to its seconds.

**Test:** `tests/data/features/test_frame_spellings.py::test_duration_has_its_unit_among_other_python_types`.
