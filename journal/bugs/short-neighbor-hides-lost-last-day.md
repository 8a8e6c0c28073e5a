# A few minutes at the end of a stream hid the loss of its last day

**Found by:** a model that fuzzed the fix for [quiet days](quiet-day-is-refused-as-lost.md).

**Symptom:** A job that selected the first or last day of its logs succeeded although only 0.5% to 2% of that day's events remained.

**Cause:** The lost interval ended at the last remaining event. The few bins after it counted as a neighbor, and the lower neighbor sets the usual count.

**Fix:** An interval with almost all selected rows ignores a neighbor of under a tenth of its length. Of 30 streams of two days whose last kept 2%,
25 are refused instead of 14. No decision changed on 600 complete streams with selections of days or six hours (simulated).

**Cost:** A quiet last day is refused like any other if the job lists no other rows. Of 400 generated jobs, 24 more lost days and 3 more such
quiet days are refused, and 47 of the 217 lost days are still accepted (simulated).

**Test:** `test_the_only_selected_day_may_be_at_an_end_of_the_stream` in `tests/preparation/join/test_lost_events.py`.
