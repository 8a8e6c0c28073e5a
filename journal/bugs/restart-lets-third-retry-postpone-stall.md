# After a restart, a further retry postponed a stall

**Found by:** a model that ran [10,000 random histories](stall-in-outage-is-reported-late.md) from seed 66000000.

**Symptom:** In seed 66000637, a task was longer than the lifetime of 20 s. With a stall timeout of 20 s, the run was `running` 66 s
after its last progress (simulated). No version or model was wrong.

**Cause:** The watchdog took the only slot of the quota before a successor, and the client restarted the fleet. The restarted worker spent
its lifetime on the task. A successor postpones no stall if its predecessor failed as a retry, but only a handover or a replacement
counted as a retry, and not the launch of a restart.

**Fix:** The successor of a restarted worker that finished no task is treated like a worker of a second restart: it postpones a stall
only if the task's records show that it is the first attempt or the first retry.

**Test:** The seed in `tests/simulation/test_combined_histories.py`.
