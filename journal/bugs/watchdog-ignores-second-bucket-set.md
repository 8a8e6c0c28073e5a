# The watchdog ignores a second set of buckets

**Found by:** a model that checked histories of concurrent clients independently.

**Symptom:** Two detached jobs with different buckets shared a function emulator, and the dead fleet
of the second was never restarted.

**Cause:** The scheduler kept only the store of the first Invoke request.

**Fix:** It keeps every store, identified by its first bucket, and invokes the watchdog for each.

**Test:**
`tests/emulator/functions/test_scheduler.py::test_watchdog_checks_each_store_that_a_request_has_named`.
