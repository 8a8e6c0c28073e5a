# The join accepts a lost interval that held almost all events

**Found by:** a model that fuzzed whole jobs on raw streams.

**Symptom:** A day had 1,000 rows, and a peak of 20,000 within six hours. After the loss of the peak's events, 10 to 20 of about 400
remained, and the join accepted them. With about 40 remaining events, it refused two of three losses, and with 150 all three (simulated).

**Cause:** A refusal needs 20 usual and 30 missing matches, and both estimates come from the remaining events.

**Status:** open. The rest equals a complete stream with a low rate, or one whose peak is a bot's.
[One attempt](late-events-hide-the-only-lost-day.md) refused only one of four such losses.

A later run of the same fuzzer accepted 2 of 72 losses (simulated). One had lost 87 matches, of a job that kept 4. In the other, all rows were
on one day, which had kept 2% of its events, evenly spread. That is exactly a complete stream with a fiftieth of the rate, so no rule can refuse it.
In the test's stream, the rows beside the peak would have 5 events in its hours. A complete stream whose peak is a bot's has none in 1 of
150 cases, so refusing it would refuse more than 1 of 500 such streams.

A job's only selected day is often accepted if 3% or more of its events remain, evenly spread: at 4%, 8 of 30 were refused with one earlier day,
and 18 of 30 between two days (simulated). Unless the job lists other rows, that equals a quiet day. Treating an interval with 80% instead of 95% of the selected
rows as the only one refused 22 instead of 18, at the price of more quiet days, and was not kept.

**Test:** `test_lost_interval_with_almost_all_events_is_refused` in `tests/preparation/join/test_lost_events.py` is expected to fail.
