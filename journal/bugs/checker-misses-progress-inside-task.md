# The checker does not see the progress inside a task

**Found by:** the simulation (seed 3006815).

**Symptom:** A run counted as running 161 s after its last stored output, against a bound of 150.

**Cause:** The checker was wrong. A trace on 64e03f7 shows that the only worker, at a hundredth of its speed,
began the first attempt of shard 0 at 111.5 s and consumed rows. That is progress, so no stall was due before
231 s. The checker saw only stored objects, and added the nominal time of a task to every bound: too little for a
slow worker, and too much for any other.

**Fix:** The simulation counts the attempts of each task. The rows and the upload of a first attempt are
progress, a first retry stops the clock while it consumes rows, and nothing is added to the bound. The control
record of a new generation is no progress either.

**Test:** `test_rows_of_a_first_attempt_are_progress_although_it_stores_nothing` and
`test_the_checker_adds_no_task_time_to_the_bound`
