# The gate scored the incumbent on its own training rows

**Found by:** a model that tested the nightly chain independently.

**Symptom:** With a date range, `holdout_fraction` and a mixed order, healthy nights were refused at loss
ratios of 1.013 to 1.016. The true ratios were below 1.001.

**Cause:** The split hashed each row with its predecessors in training order, which changes every night.

**Fix:** Rows are hashed in file order. In files that both runs have, the gate also leaves out frequent rows,
whose side depends on where the sequence starts. If the two holdouts share fewer than 500 rows, as after a
change of the fraction or with an incumbent that an earlier release split in mixed order, it adds the files
that only the candidate has. The three rows after a sequence's start can still differ between the runs.

**Test:**
`tests/service/test_holdout_leaks.py::test_gate_does_not_score_the_incumbent_on_its_rows_of_shared_days`.
