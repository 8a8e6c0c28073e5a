# The gate refuses a run for lacking rows that it has

**Found by:** a model that tested release 785eb06d

**Symptom:** On text logs above 64 MiB, a night that had caught up on a delayed one was refused. So was a run whose
ancestor was served again by `registry promote`.

**Cause:** The gate compared the possible times of files, which are the whole range without bounds. It also looked only
at the run's own files.

**Fix:** It compares the hours in which the other run has counted rows with the record of the whole chain, and accepts
equal counts.

**Test:** `test_gate_accepts_a_night_that_has_the_rows_of_text_without_bounds` and
`test_gate_accepts_a_run_whose_ancestor_was_promoted_again` in `tests/nightly/test_chain.py`.
