# Runs without a date made one run count as seven

**Found by:** a model that tested the waits.

**Symptom:** After six trials without a date and one dated run, a job without a registry waited without a timeout for a sparse source.

**Cause:** The test for 7 runs included those without a date or a readable spec, but the intersection of their partitions did not.

**Fix:** Only runs whose partitions are known count.

**Cost:** With an unreadable run among the last 7, the wait has the timeout of a new job.

**Test:** `test_runs_without_a_date_do_not_make_a_sparse_source_usual` in `tests/service/scheduling/test_complete_input.py`.
