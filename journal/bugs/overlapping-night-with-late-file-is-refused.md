# The later of two concurrent nights was refused although it had all rows

**Found by:** a model that tested the operator's commands. Release 785eb06d has the bug too.

**Symptom:** A late file arrived between two submissions, and the filter had `{date}` or the day was compacted. The gate said that the
second run lacked rows of the first.

**Cause:** It demanded either equal counts, or the same bytes and the same filter text.

**Fix:** A run that has listed later, with the same paths and filter apart from their dates, needs at least as many rows in each hour.
It has read the newer state of the same logs. With several heads, each must also cover the other run's times.

**Test:** `test_later_night_is_promoted_if_a_rewrite_has_only_added_rows` in `tests/nightly/test_overlapping_runs.py`.
