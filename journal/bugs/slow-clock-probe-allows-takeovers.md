# A fast clock caused takeovers if the clock probe was slow

**Found by:** a model that tested the recent fixes independently.

**Symptom:** With a clock 76 s ahead and 4 s for each write of `clock`, a worker took over 3 or 4 healthy ones. The
model was right.

**Cause:** `read_clock_offset` returns 0 after its timeout of 3 s, and the takeover monitor kept that for the round.

**Fix:** The worker [reads the offset from its claim](fast-clock-takes-over-healthy-workers.md), which needs no write.

**Test:** `test_a_fast_clock_with_a_slow_clock_probe_takes_over_no_healthy_worker` in `tests/simulation/test_heartbeats.py`.
