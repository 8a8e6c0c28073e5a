# The planner refuses its own choice

**Symptom.** A job with default settings on 300,000 files of one row each was refused: its single task took a predicted
600 s, and the message advised `training.shard_count = 3`. A table of 4 billion parameters on few rows was refused for
its memory in the same way.

**Cause.** The search for the shard count ended at one shard for every 2 million rows, whether or not a function could
run such a shard. It also ignored the default cost limit, which the refusal then applied.

**Fix.** If no count within that bound fits a function's memory and lifetime, the planner takes the smallest larger one
that does. The search obeys the default cost limit, or a higher one that the job sets. A lower one still changes no bit.

**Test.** `test_planner_never_refuses_its_own_choice` in `tests/planner/test_limits.py` draws the rows, files, model and
deadline.
