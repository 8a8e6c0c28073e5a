# `evaluate` could not leave the date of the events' filter

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With `event_time < '{date}'` on the events, every later day was refused, also with `--no-filter`, and the
error blamed the ids.

**Cause:** The export had only the expanded filter.

**Fix:** `load_job` expands the filter for two dates, and records the operands of AND that are equal for both.
`--no-filter` keeps only those, and without it the error names the filter. Removing the whole filter was rejected,
because `kind = 'click'` defines the label. Recognizing date literals was rejected as a guess, so earlier exports keep
their whole filter.

**Test:** `test_later_rows_are_evaluated_without_the_dated_conditions_on_events` in
`tests/service/serving/test_evaluation_input.py`.

**Cost:** One optional field, `data.undated_event_filters`.
