# Garbage responses hang backup search

**Found by:** a model that fixed related bugs.

**Symptom:** A store answers every GET with status 200 and other data (seen with a mock).
A command can hang.

**Cause:** `find_spare` reads until a key is absent.

**Fix:** It gives up after 32 corrupt spares, and reports an unavailable store. A corrupt record would have been the wrong
error, since callers repair those.

**Test:** `tests/nightly/test_missing_entries.py::test_run_is_unavailable_if_every_response_is_an_error_page`.
