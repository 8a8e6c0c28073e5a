# Repeated dates prevented the forecast

**Found by:** a model that tested release 785eb06d.

**Symptom:** A chain that trained each date twice never had a forecast.

**Cause:** A change of level was stored only against an incumbent of the previous date.

**Fix:** A repetition multiplies its change against the first run with that run's change.

**Test:** `tests/nightly/test_registry_history.py::test_forecast_is_for_the_weekday_of_the_date`
