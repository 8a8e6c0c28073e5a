# A slow download of deltas counts as a death

**Found by:** a model that tested the fixes independently.

**Symptom:** At 250 to 400 kB/s and a stall timeout of 20 s, the only worker was declared dead in 4 of 4
runs.

**Cause:** Deltas and sections are downloaded outside `mark_busy`, so no heartbeat is written meanwhile.

**Fix:** A poll marks the worker as busy once its response has moved bytes for a second, as does the read of a
parent slice. Marking every poll would make a worker that only waits write heartbeats.

**Test:** `tests/simulation/test_slow_transfers.py`
