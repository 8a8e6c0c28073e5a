# A job's only day is refused if it has little traffic

**Status:** fixed if the job lists the rows of a neighboring day, and the client computes the join.

**Found by:** a model that tested the [fix for a lost only day](late-events-hide-the-only-lost-day.md).

**Symptom:** A job that selects one complete day with 3% of the usual impressions was refused for missing events. At 785eb06d, the limit was 1%.

**Cause:** The join reads the events of the neighboring days, but not their rows. A day with a thirtieth of the events therefore
looked the same whether its traffic fell or its events were lost.

**Fix:** If the client's join refuses an interval that has almost all selected rows, the client estimates the rows of the equally long
intervals before and after it, from the files that `data.train_range` excludes. The lower rate is stored as `LabelJoin.adjacent_row_rate`,
and the join runs again. The interval is accepted if it has a third of the matches that its rows would have at the neighbors' rate.
Matches count instead of events, so that an outage of both streams, which leaves unrelated rows and events, is still refused.

The first version scaled the sample's records, whereas the day's own rows are counted without duplicates. With 8 records for each id, a day that had
lost 95% of its clicks looked quiet, and was trained. Now only the distinct ids of the sample count, which is a lower bound.

**Cost:** None for a job that is accepted at once. The others take a sample of two more days and a second join.

**Still open:**

- If the paths or the filter select the day, as with `dt={date}`, the job has no other rows. A quiet day then equals a day on which both
  streams were cut off, and differs from a day with lost events only by a rate that nothing states.
- With a filter, the matches of the selected rows are compared with the events of all rows. If the logs end with the day, its own rows after the
  cutoff count as the next interval, whose rate is the lower one. Both only refuse too much.
- A join that is too large for the client is refused by the workers, which cannot take the sample. Taking it in advance would
  cost every large job a further sample.

**Considered, and not built:**

- Undoing the earlier fix. Then a lost day trains its positive rows as negatives without an error.
- Accepting a day whose own rate is above 10%, since it cannot have lost nine tenths. Real click rates are far lower.
- Estimating the usual rate from the count of the rows that the range drops, or from the files' sizes. The first have no times, and the
  second depend on the format.
- Accepting a day whose partition of events has records. In partitions by the events' own date, the late events of a lost day are such records.

**Test:** `test_only_selected_day_with_few_events_needs_few_rows` in `tests/service/submission/test_joining.py`.
`test_the_only_selected_day_may_have_little_traffic` in `tests/data/join/test_lost_events.py` is expected to fail without the neighbors' rate.
