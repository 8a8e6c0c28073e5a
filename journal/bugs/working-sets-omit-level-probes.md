# With working sets, a warm start on delayed labels failed after its last round

**Found by:** a model that tested release 785eb06d.

**Symptom:** The second night of a job with `data.label_delay_seconds`, events or several labels committed all its
versions, and then failed with "a row uses a hash bucket that its request does not list".

**Cause:** The evaluation round had its own list of the rows that it scores, and that list lacked the base's level
probes. The existing test used so few ids that other rows requested the same hash buckets.

**Fix:** The request uses `SetAsideRows.list_batches`, as `reference` does.

**Test:** `tests/worker/test_working_set_warm_start.py`.
