# `resume` took an overdue fleet for alive

**Found by:** a model, with `python -m benchmarks.simulate_faults --replay 64000730`.

**Symptom:** On a full disk, `resume` wrote nothing and followed a dead run, which was still `running` 72 s after its last
progress (simulated).

**Cause:** It compared the stall time with a clock reading from before its 3 s attempt to read the store's clock. It then
took an old object that had just become visible for a sign of life.

**Fix:** It reads its clock after that attempt, and a sign of life must have a later time, record or round.

**Test:** The seed in `tests/simulation/test_histories.py`.
