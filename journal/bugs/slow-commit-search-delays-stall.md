# A follower whose first listing hangs reports a stall late

**Found by:** `python -m benchmarks.simulate_faults --replay 401128`. With a stall timeout of 20 s, the stall came after 51 s (simulated).

**Cause:** A follower times a round from the moment at which it first sees it open. After a resume, its listing of the manifests was
dropped, so it saw the open round 6 s late. The grace of a restart had used up the rest of the margin.

**Fix:** A follower that has found no commit after 2 s reads the round's age from the store's clock, like one that attaches late.

**Test:** the seed in `tests/simulation/test_histories.py`
