# A result that cannot be accepted is reported late

**Found by:** a model that added writes which stay blocked to the random histories (seed 7000912).

**Symptom:** The result was committed and control records could not be written. The attached client gave up
after 331 s, against a bound of 330.

**Cause:** The stall check skipped a run with a result, so the client waited until the retries of its watchdog
ended, which had begun after 30 s of observation.

**Fix:** When the stall is due, the client tries for 5 s to record the success, and then reports the store's error.

**Test:** `test_an_attached_client_reports_a_result_that_cannot_be_accepted`
