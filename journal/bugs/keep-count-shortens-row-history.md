# `keep_count` shortened the history of row counts

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `keep_count = 2`, every normal night after a peak of two days was refused.

**Cause:** The gate read the row counts from the models, and ignored the deleted ones.

**Fix:** Each entry has its row count and duration.

**Test:** `tests/nightly/test_registry_history.py::test_verdicts_waits_forecasts_and_models_do_not_depend_on_deletions`
