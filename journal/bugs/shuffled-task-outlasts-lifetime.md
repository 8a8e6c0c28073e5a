# A shuffled task outlasts a short lifetime

**Found by:** the [audit](../promise-audit.md) on real processes.

**Symptom:** Five shuffled epochs of 400,000 rows committed nothing in 9 invocations of 15 s on loaded cores.

A first attempt to reproduce it failed with 400,000 rows, which fit in memory. With 1,200,000 rows and two epochs, `plan`
predicted 15 s, the job took 55 s, and with a lifetime of 15 s it committed nothing.

**Cause:** A shuffled epoch opens 4,096 cursors, and the planner counted only their requests. It also counted a task's
own rows like skipped ones, at 40% of their parsing time.

**Fix:** Each further block costs 4 ms, and a task's rows count in full. The prediction is 49 s, the lifetime of 15 s is
refused, and the job succeeded with the advised 51 s. Loaded cores can still make a task outlast an accepted lifetime.

**Test:** `tests/planner/test_limits.py::test_lifetime_must_cover_the_opening_of_each_shuffled_block`.

**Still open:** The planner accepts a lifetime of 30 s for a task of 16.8 s, and at half the speed the run stalls
(simulated).
`tests/simulation/test_short_lifetimes.py::test_accepted_lifetime_suffices_for_a_shuffled_task_at_half_the_predicted_speed`
is expected to fail.

A larger margin was evaluated, and only moves the boundary (simulated): 35 to 45 s suffice at half the speed but stall at a
third, and the refused 30 s succeed at the predicted speed. With the longest lifetime it would also refuse working jobs that
have no remedy, such as one large gzip file. A fix needs a task that continues in the next invocation, and so a stored
replica in the middle of a task. The stall names the lifetime to resume with.
