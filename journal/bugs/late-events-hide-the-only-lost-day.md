# A few late events hid the loss of a job's only day

**Found by:** a model that reviewed the check for lost events.

**Symptom:** A job that selects one day succeeded although only 2% of that day's events remained, between two complete days.

**Cause:** An interval with almost all selected rows was refused only below a hundredth of its neighbors' events.

**Fix:** The limit is a tenth, as for every other interval.

| Streams with one selected day (simulated) | A hundredth | A tenth |
| --- | --- | --- |
| 320 complete ones: refused | 0 | 0 |
| 216 with 100 or more events on that day, of which 2% remain: accepted | 123 | 58 |
| The same with 5% | 186 | 151 |

The rule still needs 30 missing events beyond ten times the remaining ones, by its lowest estimate, so rare events and a day without
an earlier one stay hard. A fuzzer of whole jobs had 4 of 169 losses accepted. In each, the lost interval held almost all events of
the stream, so that the rest equals a complete stream with a low rate. Ignoring a prediction from under 20 matches refused only
one of them, and was not kept.

**Cost:** A complete day with under a tenth of the traffic of both neighbors and of the other weeks is refused, unless the job
[can read the neighbors' rows](quiet-day-is-refused-as-lost.md). Empty files for its hours declare it complete.

**Test:** `test_the_only_selected_day_is_compared_with_the_other_days` in `tests/preparation/join/test_lost_events.py`.
