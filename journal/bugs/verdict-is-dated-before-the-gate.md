# `logs` dated a verdict 8 s before it was written

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** The line of the promotion preceded events that had led to it.

**Cause:** The verdict had the time at which the gate started.

**Fix:** The gate adds its own duration.

**Test:** `test_verdict_has_the_time_at_which_the_gate_ends` in `tests/nightly/test_promotion.py`.
