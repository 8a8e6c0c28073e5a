# A worker with a slow clock is taken over every 3 s

**Found by:** a model that reproduced the documented limits

**Symptom:** A live worker whose clock was 90 s behind lost and reclaimed its index up to 11 times.

**Cause:** The store dated only records that stated a future time, so each heartbeat looked expired.

**Fix:** The store dates every record whose stated time differs from its modification time by more than 2 s.
That costs one HEAD for each record that a worker with an overdue input reads.

**Test:** `tests/simulation/test_observers.py`.
