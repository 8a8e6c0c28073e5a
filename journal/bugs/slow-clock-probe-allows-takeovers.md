# A fast clock still causes takeovers if the clock probe is slow

**Found by:** a model that tested the recent fixes independently.

**Symptom:** With a clock 76 s ahead and 4 s for each write of `clock`, a worker took over 3 or 4 healthy ones. The
model was right.

**Cause:** `read_clock_offset` returns 0 after its timeout of 3 s, and the takeover monitor keeps that for the round.

**Status:** open. No fix was tried. The monitor could date a heartbeat at first sight while the offset is unknown.

**Test:** the expected failure in `tests/simulation/test_heartbeats.py`.
