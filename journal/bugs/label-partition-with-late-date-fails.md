# Label directories failed if the last date had only clicks

**Found by:** a model that tested the fixes for late clicks independently.

**Symptom:** Logs in `dt=DATE/clicked=0|1/`, with 30% of each day's clicks under the next date, failed after training as
sorted by the label.

**Cause:** The order kept the last date as a period of its own, and the workers' check for runs of clicks refused it.

**Fix:** That check was [removed](../late-clicks.md#a-check-that-was-removed).

**Test:** `tests/service/test_storage_layouts.py::test_last_date_with_only_clicks_is_trained`.
