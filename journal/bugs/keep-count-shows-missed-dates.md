# With `keep_count`, `schedules` showed promoted dates as missed

**Found by:** a model that tested release 785eb06d.

**Symptom:** Of 9 dates with two models each, the two oldest were `missing`.

**Cause:** The search of the lineage stopped after 14 runs.

**Fix:** It counts dates.

**Test:** `tests/nightly/test_registry_history.py::test_dates_with_several_deleted_models_stay_promoted`
