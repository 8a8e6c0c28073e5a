# A filter disabled the check of the key

**Found by:** a model that tested release 785eb06d.

**Symptom:** A job succeeded with 12 of 7,509 positives.

**Cause:** With any filter, one matched row was enough.

**Fix:** The limit scales with the share of the rows that the filter keeps.

**Test:** `tests/preparation/join/test_join_refusals.py::test_an_error_names_the_cause`
