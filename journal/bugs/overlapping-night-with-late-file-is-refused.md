# The later of two concurrent nights was refused although it had all rows

**Found by:** a model that tested the operator's commands. Release 785eb06d has the bug too.

**Symptom:** A late file arrived between two submissions, and the filter had `{date}` or the day was compacted. The gate said that the
second run lacked rows of the first.

**Cause:** It demanded either equal counts, or the same bytes and the same filter text.

**Status:** open. Training the date again resolves it.

**Tried and undone:** A run that had listed later, with the same paths and filter apart from their dates, needed only as many rows in
each hour. But without `data.time`, or with dates as times, all rows of a day count in one hour. So the gate promoted the second of two
hourly runs with none of the first one's rows, which is worse than a refusal. Counts cannot show that one set of rows contains another.

**Test:** One case of `test_later_night_is_promoted_if_a_rewrite_has_only_added_rows` in `tests/nightly/test_overlapping_runs.py` is
expected to fail. `test_later_hour_with_more_rows_of_the_same_day_is_refused` guards against the undone rule.
