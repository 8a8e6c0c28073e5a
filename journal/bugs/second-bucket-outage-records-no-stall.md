# No stall is reported while a bucket other than the first is down

**Found by:** a model that tested the core under faults independently.

**Symptom:** `status` failed without a state, and nobody recorded the stall of a detached run.

**Cause:** The search for progress and the list of missing shards required a listing of every bucket.

**Fix:** Both omit a bucket that answers neither the listing nor five HEADs within 3 s plus twice the time that the
first bucket took. Its shards count as missing. A run stalls wrongly only if that bucket holds all evidence of
progress within the timeout.

**Test:** `test_outage_of_the_second_bucket_stalls_a_detached_run` in `tests/simulation/test_persistent_faults.py`.

**Later:** Once `status` reported only recorded stalls, this one came 57 s late, and up to 180 s with a polling client (simulated).
Blocked workers are silent, so the watchdog replaced them 13 s before the timeout, and the new fleet began a timeout of its own.
A worker of a restart now inherits the age of the round once its own requests fail. One that starts after the timeout does not,
because that restart may have ended an outage. The test has its original assertion again.
