# Read-ahead crashed workers on large gzip files

**Found by:** a model that tested workers independently.

**Symptom:** Workers raised `ZeroDivisionError` without a fault, and the run succeeded only through takeovers.

**Cause:** Alignment with files gives surplus shards an empty span, and the plan of the next task divided by its
length.

**Fix:** An empty interval has no windows.

**Test:** `tests/data/test_estimate_independence.py::test_a_shard_reads_ahead_into_a_round_in_which_it_has_no_rows`.
`tests/service/test_storage_layouts.py` asserts that no invocation fails.
