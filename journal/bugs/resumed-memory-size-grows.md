# Workers grew beyond the size that `resume` had set

**Found by:** a model that read the code.

**Symptom:** After `resume --memory-mb`, a kill for memory started larger workers, unlike with the same size in the job.

**Cause:** Only the spec said whether the size was planned.

**Fix:** The control record has the optional field `is_memory_declared`.

**Test:** `test_size_that_a_resume_sets_does_not_grow` in `tests/simulation/test_memory_growth.py`.
