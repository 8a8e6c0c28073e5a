# Two simulated stalls are reported 3 and 8 s late

**Found by:** a model that ran 1,600 random histories after 10,000 clean ones.

**Symptom:** Seed 9031059 counts as running after 153 s, against 150. Seed 9031807 does after 58 s, against 50. Both
runs succeed when they are resumed.

**Cause:** In the first, a worker's only claim is deleted before it has written a heartbeat, so its successor counts as
a first attempt. In the second, a client attaches 9 s after the submission. Its only attempt to read the age of
the round fails in an outage, so all its deadlines are 9 s late.

**Fix:** An invocation with a `predecessor_id` is a retry, and a replacement now has one too. A client or worker that
joins late repeats the read of the round's age in the background until it succeeds.

The scripted form of the first showed a further cause: a delayed heartbeat was dated by the successor's claim, which had
the deleted one's key. A claim that is newer than a heartbeat no longer dates it.

**Test:** `test_a_successor_whose_predecessor_left_no_claim_and_no_heartbeat_is_a_retry` and
`test_a_client_that_attaches_late_reads_the_clock_again_after_a_failure` in `tests/simulation/test_blocked_writes.py`
