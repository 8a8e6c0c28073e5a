# A lowered cost limit omits the requests of killed workers

**Found by:** a model that tested the recent fixes independently.

**Symptom:** Both workers were killed before their first usage entry, and `resume` lowered the limit. The bill ended at
1.47 to 1.49 times that limit, against 1.68 at 64e03f7.

**Cause:** The entry that `resume` adds for such a worker has only its function time. Requests are half of the bill of
short rounds.

**Status:** open. No fix was tried.

**Test:** the expected failure in `tests/service/runs/test_usage_margins.py`.
