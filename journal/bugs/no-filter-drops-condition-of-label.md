# `--no-filter` dropped the condition that defines a label

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With the events' filter `is_click`, derived from both the kind and `{date}`, `evaluate --no-filter` counted
views as clicks: 9,370 positive rows instead of 2,106.

**Cause:** Only the outermost AND of the filter's own text was split.

**Fix:** AND, OR and derived conditions are split at any depth. If a dated condition is an alternative to another one,
or shares a CASE or NOT with it, the export records an empty filter, and `--no-filter` is refused with those events.

**Test:** `test_later_rows_are_evaluated_without_the_dated_conditions_on_events` and
`test_inseparable_dated_condition_on_events_is_not_ignored` in `tests/service/serving/test_evaluation_input.py`.

**Cost:** None measured.
