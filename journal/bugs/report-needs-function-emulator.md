# report failed while the function emulator was down

**Found by:** a model that tested commit 785eb06d.

**Symptom:** It exited with status 1, although `status` worked from the store.

**Cause:** It asked the emulator for the metered usage, and did not handle its error.

**Fix:** It then sums the workers' own reports, and the page says that the bill is not metered.

**Test:** `tests/service/report/test_function_outage.py`.
