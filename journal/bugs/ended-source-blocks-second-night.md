# A source that had ended blocked a schedule from its second night

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With `logs/source=NAME/dt=DATE/`, the schedule waited for ever for a source whose last day was in the first night's
range.

**Cause:** With one earlier run, only a sibling in the same directory showed that a series had ended.

**Fix:** A series has also ended if it stops an interval before another one of the same dated path, or of the undated paths of
`data.train`, and has no later partition now. A source in an undated path that always lags by a day and has delivered nothing
since the first run looks the same, so the second night does not wait for it.

**Test:** `test_source_that_ended_before_the_first_run_is_not_awaited` and the test after it in
`tests/service/scheduling/test_layouts.py`.
