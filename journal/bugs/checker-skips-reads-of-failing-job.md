# The checker skips what readers get from a job that fails

**Found by:** a model that compared the tests of two releases.

**Symptom:** If the single-machine run of a simulated job failed, the checker accepted any bytes for a version between checkpoints.
Also, the largest set of random histories in the test suite turned off the join, working sets, checkpoints and restarts, and no set drew them together.

**Cause:** The recorded merges began with those of tuning, so the checker counted from the last one, which a failed run lacks.

**Fix:** Only the merges of the single-machine run are recorded, and the checker counts from the first. Eighty further seeds have all draws.

**Test:** `tests/simulation/test_combined_histories.py`, and `test_checker_compares_the_versions_of_a_job_that_fails` in `tests/simulation/test_histories.py`
