# A manifest that cannot be written never causes a stall

**Found by:** a model that checked recorded histories of clients independently.

**Symptom:** With a lifetime below the stall timeout, the run stayed `running` without end.

**Cause:** Each successor assumed the commit and trained the next round. That round's index made its work
a first attempt, which counts as progress.

**Fix:** Claims and attempt counts use the first round whose commit is unconfirmed, and training ahead of
that commit is not progress.

**Test:** `test_successors_that_train_ahead_of_a_refused_commit_make_no_progress` in
`tests/simulation/test_liveness.py`
