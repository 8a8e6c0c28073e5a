# A round whose output is always corrupt never stalls

**Found by:** a model that tested the core under faults independently.

**Symptom:** With a lifetime of 30 s, the round restarted 34 times in 180 s.

**Cause:** Each invocation counted the restarts by itself.

**Fix:** The count is the number of generations since the last commit or resume.

**Test:** `test_handovers_do_not_extend_the_attempts_of_a_corrupt_round` in `tests/simulation/test_persistent_faults.py`.
