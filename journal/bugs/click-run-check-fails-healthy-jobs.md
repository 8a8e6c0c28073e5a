# The check for runs of clicks failed healthy jobs

**Found by:** a model that tested recent fixes independently.

**Symptom:** Jobs ended with exit status 2 for an early, harmless run with `round_count = 1`, and for label directories
whose last date had only clicks.

**Cause:** The workers' count of consecutive clicks does not determine their harm.

**Fix:** The check was [removed](../late-clicks.md).

**Test:** `tests/service/test_storage_layouts.py::test_last_date_with_only_clicks_is_trained`.
