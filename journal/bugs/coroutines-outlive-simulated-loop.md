# The tests print tracebacks of abandoned coroutines

**Found by:** a model that ran the test suite in fresh clones.

**Symptom:** `make test` printed "no running event loop" during unrelated tests.

**Cause:** Scripted simulations ended with live workers, whose coroutines the garbage collector closed
later.

**Fix:** A fixture kills every simulated process after each test, and runs its loop until the tasks have
unwound.

**Test:** `pytest -W error::pytest.PytestUnraisableExceptionWarning tests/simulation`
