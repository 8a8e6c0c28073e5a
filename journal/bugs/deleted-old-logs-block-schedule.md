# A schedule waited for old logs that had been deleted

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** After a cleanup of the oldest days, a job on raw streams or with a date filter was never submitted again.

**Cause:** Each partition that the last run had listed was awaited, however old it was.

**Fix:** Such a partition is not awaited if it precedes all remaining ones of its series, or if its series had ended and is
gone. Nothing is awaited that ends over a day before the job's ranges. Without a range, a day that is deleted between others is
still awaited until [the wait ends](../complete-input.md#the-end-of-a-wait).

A path with `{date}` lists no older partition, so its first ones are always awaited. A model showed that the first version took
an overwrite of such a training day for a cleanup.

**Test:** `test_deleted_old_logs_are_not_awaited` in `tests/service/scheduling/test_layouts.py`.
