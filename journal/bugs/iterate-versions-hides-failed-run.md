# `iterate_versions` ends normally for a failed run

**Found by:** a model that checked recorded histories of clients independently.

**Symptom:** A run that failed in its evaluation round looked like a succeeded one.

**Cause:** The reader left the error to the wait for the next version, and the last version has none.

**Fix:** The iterator waits for the outcome separately. If the run has not succeeded, it yields the last
version and then raises `RunEndedError`.

**Test:** `tests/service/test_client_outcomes.py`
