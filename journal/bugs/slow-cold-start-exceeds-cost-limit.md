# Slow cold starts exceed the cost limit

**Found by:** a model that recorded and checked clients' histories

**Symptom:** With `cold_start_seconds = 8`, the bill ended at 1.4 times the limit.

**Cause:** The meter counted every start as 0.5 s.

**Fix:** The function reads the age of its process when its handler is imported, and the first invocation
counts that, also in its report. The emulator suspends a new process for the delay instead of starting it
late, so that the age covers it. Measured: 1.12. An invocation that is still starting when the others stop is
not in their listings.

**Test:** `test_a_worker_meters_its_cold_start` in `tests/service/test_metering.py`.
