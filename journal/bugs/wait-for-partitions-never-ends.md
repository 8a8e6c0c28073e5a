# A wait for a partition that never came had no end

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A source that ended, a new lag or a new layout blocked every later date until someone trained by hand. A source
without weekends blocked two dates of every week.

**Cause:** Only promoted runs define the usual partitions, and a blocked date has none.

**Fix:** A [wait ends](../complete-input.md#the-end-of-a-wait) after two dates, and a recurring gap is not awaited.

**Test:** `test_wait_for_a_partition_that_never_comes_costs_two_dates` and the two tests before it in
`tests/service/scheduling/test_layouts.py`.
