# A wait for a partition that never came had no end

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A source that ended, a new lag or a new layout blocked every later date of a young schedule. A source without
weekends blocked two dates of every week.

**Cause:** Only promoted runs define the usual partitions, and a blocked date has none.

**Fix:** With fewer than 7 runs, [earlier dates](sparse-partitions-block-schedule.md) show the gaps of a source, and a [wait ends](../complete-input.md#the-end-of-a-wait)
after two dates.

**Test:** `test_wait_for_a_partition_ends_only_if_few_runs_had_it` and `test_weekend_waits_only_for_a_source_that_7_runs_had` in
`tests/service/scheduling/test_layouts.py`.
