# Deleted runs disabled the level forecast

**Found by:** a model that tested release 785eb06d.

**Symptom:** A chain whose runs were deleted after each promotion had a calibration of 1.25 on Saturdays.

**Cause:** The base's change of level was only in its run's outcome.

**Fix:** The entry has it too.

**Test:** `tests/nightly/test_registry_history.py::test_verdicts_waits_forecasts_and_models_do_not_depend_on_deletions`
