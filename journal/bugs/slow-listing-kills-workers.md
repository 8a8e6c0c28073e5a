# Slow confirmed listings end the workers

**Found by:** a model that tested the fixes independently.

**Symptom:** Over plain HTTP with listings of 1 s, every worker exited at 60% of the cost limit.

**Cause:** A confirmed listing takes up to three sequential requests, and the meter's outage threshold
allowed for one.

**Fix:** The threshold is three times as long for such a store, so a worker there can spend 3 s more
during an outage.

**Test:** `tests/simulation/test_slow_listings.py`
