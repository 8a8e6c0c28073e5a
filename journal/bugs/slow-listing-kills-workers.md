# Slow confirmed listings end the workers

**Found by:** a model that tested the fixes independently.

**Symptom:** Over plain HTTP with listings of 1 s, every worker exited at 60% of the cost limit.

**Cause:** A confirmed listing takes up to three sequential requests, and the meter's outage threshold
allowed for one.

**Fix:** Each answered listing restarts the threshold. The first fix tripled it for such a store, which broke the
cost limit: 13 of 32 simulated runs of 4 workers with six outages ended above 1.2 times it, and runs with a lifetime
of 12 s at up to 1.98. With the restart, 80 such runs of 4 workers ended at 1.17 or less. Two real runs on MinIO, with
three and four outages of 8 s, ended at 1.06 and 1.16.

**Test:** `tests/simulation/test_slow_listings.py`, and
`test_the_cost_limit_holds_in_outages_of_a_store_over_plain_http` in `tests/simulation/test_metering.py`.
