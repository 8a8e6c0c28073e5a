# Five simulated histories have a violation

**Found by:** a model that ran 3,000 random histories from seed 5000000.

**Symptom:** In seeds 5000665, 5001182 and 5002447, a worker that cannot reach one bucket is still billed
after the run has ended. In 5001212, such a worker stalls a run whose quota is full. In 5002028, the
checker reports that a slice was created again with other bytes, 29 s after its commit.

**Cause:** Not traced. The first four draw the fault `partition`. In the last, the write arrives long
after its worker has exited, so it may be a late attempt whose buffers were reused, on a key that a fault
had deleted.

**Fix:** None was tried, so these are open. `python -m benchmarks.simulate_faults --replay SEED` shows
each.

**Test:** `test_history_with_a_known_violation`, an expected failure
