# A client that cannot write the clock reports a stall late

**Found by:** a model that ran 10,000 random histories from seed 66000000, of which 2 had a violation (simulated). The other is
[seed 66000637](restart-lets-third-retry-postpone-stall.md), which was first attributed to its outage too.

**Symptom:** In seed 66008796, the run was `running` 333 s after its submission, with a stall timeout of 300 s. No version or model was wrong.

**Cause:** Throttling delayed the attached client's first reads by 12 s, and the store then accepted no write for 7 minutes. A late client
reads the age of the round from the store's clock, which takes a write, so it counted from its first successful read. The watchdog's
probes of the quota had no part in it.

**Fix:** If the clock is not read within 8 s, a client that wrote the latest control record uses that record's time on its own clock, or
the time of a later commit. The store's clock replaces the estimate once it is read. Trusting the client's clock for records of other
authors was rejected, because a wrong clock and a brief outage would then end a healthy run's client. So a client that attaches to a
running run while no write succeeds still counts from then.

With both fixes, the 1,000 histories from seed 67000000 have no violation (simulated).

**Test:** `test_a_delayed_client_that_cannot_write_the_clock_reports_on_time` in `tests/simulation/test_limits.py`, and the seed in
`tests/simulation/test_combined_histories.py`.
