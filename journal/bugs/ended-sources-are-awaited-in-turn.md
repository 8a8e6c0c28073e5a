# Two ended sources are awaited in turn

**Found by:** a model that tested the [end of a wait](../complete-input.md#the-end-of-a-wait).

**Symptom:** In a young schedule, two sources ended on consecutive dates. The dates then waited for the first, both and the second, in a cycle, and none ran.

**Cause:** A date's error listed only the series that it still awaited. A waived series so dropped out of the two dates that its waiver needs.

**Fix:** The error lists every series that lacks partitions.

**Test:** `test_sources_that_end_on_consecutive_dates_are_not_awaited_in_turn` in `tests/service/scheduling/test_layouts.py`
