# Four kills stop a run below its cost limit

**Found by:** a model that recorded and checked clients' histories

**Symptom:** Four kills, each just after a usage entry, stopped a run at 0.7 times its limit.

**Cause:** Each open entry added 1.5 s, and a worker did not count its own entry when it shrank its allowance.

**Fix:** It counts its own entry, and the 1.5 s shrink in proportion to the open entries. Measured: 0.85.
Shrinking them with the square gave 0.87, but 7 of 144 simulated runs with six kills or outages then exceeded
1.2, against 5 both before and after the fix.

**Test:** `tests/simulation/test_metering.py`.
