# An accepted gap at the end of a series blocked later nights

**Found by:** the model that rewrote the comparison of partitions.

**Symptom:** After `train --date` had accepted an ended feed or a day without its last hour, the next dates of a range waited
for it again.

**Cause:** A gap counted as accepted only if a later partition of its series was in the last run.

**Fix:** A partition is not awaited if it was already due for the last run, or if its series has stopped advancing.

**Test:** `tests/service/scheduling/test_layouts.py::test_feed_that_has_ended_is_awaited_at_most_once`
