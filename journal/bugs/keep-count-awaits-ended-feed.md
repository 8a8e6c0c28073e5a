# With `keep_count`, a schedule waited for a feed of two days

**Found by:** a model that tested release 785eb06d.

**Symptom:** A partition that only the last 2 of 7 runs had blocked every later date.

**Cause:** The partitions were read from the specs of the models that still existed.

**Fix:** Each entry has its partitions, as ranges of hours from its date.

**Test:** `tests/nightly/test_registry_history.py::test_verdicts_waits_forecasts_and_models_do_not_depend_on_deletions`
