# A job's only day is refused if it has little traffic

**Status:** fixed if the job lists the rows of a neighboring day, and the client computes the join.

**Found by:** a model that tested the [fix for a lost only day](late-events-hide-the-only-lost-day.md).

**Symptom:** A job that selects one complete day with 3% of the usual impressions was refused for missing events. At 785eb06d, the limit was 1%.

**Cause:** The join reads the events of the neighboring days, but not their rows. A day with a thirtieth of the events therefore
looked the same whether its traffic fell or its events were lost.

**Fix:** If the client's join refuses an interval that has almost all selected rows, the client samples the listed rows of that interval and of the equally long
ones before and after it, and looks up their ids among the events of the same interval. If its rate is a third of its neighbors' higher one, the stream is added to
`LabelJoin.low_traffic_labels`, and the join runs again. A neighbor counts only with 20 matches and three times the rows and the events. If the filter leaves no such
neighbor, as when it selects the day, the rows are compared without it. An outage of both streams leaves unrelated rows and events, and is still refused.

The first version compared the selected rows' matches with the events of all rows, scaled by the neighbors' row count. It refused a quiet day under a filter, and one at
the end of the logs. On 400 generated jobs, the rates accepted 43 more quiet days and no further lost one. Of 125 quiet days with listed neighbors and enough matches for the check of the keys, 3 are still refused (simulated).

**Cost:** None for a job that is accepted at once. The others read the events once more, take samples of three days, and run a second join.

**Still open:**

- If the paths select the day, as with `dt={date}`, the job has no other rows. No fix is possible: a quiet day with a rate of 3% has the same rows and
  events as a usual day with a rate of 90% that lost 29 of 30 events, and the same holds for all lower pairs of rates.
- A join that is too large for the client is refused by the workers, which cannot take the sample. Taking it in advance would
  cost every large job a further read of its events.

**Considered, and not built:**

- Undoing the earlier fix. Then a lost day trains its positive rows as negatives without an error.
- Accepting a day whose own rate is above 10%, since it cannot have lost nine tenths. Real click rates are far lower.
- Estimating the usual rate from the count of the rows that the range drops, or from the files' sizes. The first have no times, and the
  second depend on the format.
- Accepting a day whose partition of events has records. In partitions by the events' own date, the late events of a lost day are such records.

A model that tested the check of a first or last day found that it refuses 1 of 12 complete days with 3% of the traffic and a few clicks although their neighbors are listed, and
6 of 12 instead of 3 if the paths select them (measured). The check stays, because a lost day that passes trains its clicks as negatives.

**Test:** `test_only_selected_day_with_few_events_needs_few_rows` and the next test in `tests/service/submission/test_joining.py`.
`test_the_only_selected_day_may_have_little_traffic` in `tests/preparation/join/test_lost_events.py` is expected to fail without the neighbors' rate.
