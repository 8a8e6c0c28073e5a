# A job's only day is refused if it has little traffic

**Status:** open.

**Found by:** a model that tested the [fix for a lost only day](late-events-hide-the-only-lost-day.md).

**Symptom:** A job that selects one complete day with 3% of the usual impressions is refused for missing events. At 785eb06d, the limit was 1%.

**Cause:** The join reads the events of the neighboring days, but not their rows. A day with a thirtieth of the events therefore
looks the same whether its traffic fell or its events were lost.

**Considered, and not built:**

- Undoing the fix. Then a lost day trains its positive rows as negatives without an error, which is worse than a refusal with a remedy.
- Accepting a day whose own rate is above 10%, since it cannot have lost nine tenths. Real click rates are far lower.
- Estimating the usual rate from the count of the rows that the range drops. Those rows have no times, so one file with a year of rows
  beside three days of events would give a tiny rate, and hide a loss.

A fix needs the hourly row counts of the neighboring days, and so a read of files that the job does not select.

**Test:** `test_the_only_selected_day_may_have_little_traffic` in `tests/data/join/test_lost_events.py` is an expected failure.
