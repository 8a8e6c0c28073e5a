# An index without a lease was taken over twice

**Found by:** a model that examined [takeovers after a hang](hang-causes-takeover-of-leased-worker.md).

**Symptom:** In 5 of 25 histories with five early deaths among 16 workers, a live worker lost an index 0.15 to 0.45 s after it had
taken it over (simulated). That costs a duplicate task.

**Cause:** The dead worker had never written a lease, so its watchers waited for a lease of any holder. After that timeout, the second
watcher took the index from whoever held it, which was the first watcher.

**Fix:** If no lease was seen, only the holder of a launch is taken over at once. Any other holder first gets one timeout for its own
lease. None of those 25 histories then has a needless takeover. A dead successor without any lease is replaced that much later.

**Test:** `test_watchers_of_an_index_without_a_lease_take_it_over_once` in `tests/simulation/test_churn.py`
