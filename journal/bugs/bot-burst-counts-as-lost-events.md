# A burst of rows without events is refused as lost events

**Found by:** a model that tested raw streams.

**Symptom:** Complete streams got a burst of 3,000 to 200,000 rows without events, lasting from a minute to six hours. Of 600, the join
refused 44 (simulated): 39 of about 150 whose burst began with the logs, and 5 of the others, such as one in a night without events.

**Cause:** A burst is accepted if under 20 events are usual in its interval regardless of the rows. At the start of the logs or in a closed night,
the interval also includes adjacent hours without events, and its equally long neighbor has more than 20.

**Status:** open. A real peak whose events start late has the same counts. Exclude the bot with `data.filter`, or declare the hours with empty files.

**Tried and undone:** Neighbors only as long as the interval's bins that have a quarter of the usual rows. That still refused 31 of the 44.

**Test:** `test_a_burst_of_rows_without_events_may_begin_the_stream` in `tests/preparation/join/test_lost_events.py` is expected to fail.
