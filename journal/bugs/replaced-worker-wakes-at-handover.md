# A replaced worker that wakes when its handover is due postpones a stall

**Found by:** `python -m benchmarks.simulate_faults --working-sets --replay 314355`. Every write of `result.json` failed, and with a
stall timeout of 120 s, the run was still `running` 199 s after its last progress (simulated).

**Cause:** The failing writes were a wrong lead. A worker was paused for 100 s in round 0, with a lifetime of 101 s. It woke in round 4,
finished a download for round 0, and wrote a heartbeat that called this the progress of a first attempt. A worker that finds a newer
claim of its index counts its work as a retry, except during a handover, where it assumed that the claim was its successor's.
Here the handover timer had just fired, and the claim was the sixth after its own.

**Fix:** The exception applies only to a `handover` claim that directly follows the worker's own.

**Test:** the seed in `tests/simulation/test_histories.py`
