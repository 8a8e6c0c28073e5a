# A new schedule waits for partitions that have rows on some days only

**Status:** fixed if the logs are a week older than the schedule, and open otherwise.

**Found by:** a model that tested the fixes after release 785eb06d, which has the bug too.

**Symptom:** With `dt=DATE/country=NAME/` and 30 small countries that have rows on half of the days, the second night waits for
those that had rows a day earlier.

**Cause:** Every partition of a single earlier run counted as usual.

**Fix:** The dates before the first run complete the 7 runs, so a new schedule awaits what an old one would. A day without any
partition counts for nothing. The time before a series begins counts only if a missing series has a gap, so a new source stays awaited.

**Open:** Logs that begin with the schedule show no gaps, and a sparse partition then looks like a late one. The
[timeout](../complete-input.md#the-end-of-a-wait) now counts dates that are not consecutive, which gave 5 of the first 20 dates a run
(simulated once, with those 30 countries). Counting the gaps of the missed dates too was rejected: the second date of an outage would
train without its source. A partition that 7 runs have had by chance is awaited, as promised.

**Cost:** A new schedule no longer awaits a source that had a gap in the week before its first run, such as one without weekends.
An attempt that would wait lists the dated paths of up to 27 more dates.

**Considered, not implemented:** Awaiting such a source on its own days, as 785eb06d did in its first nights, if its gaps recur weekly or
daily. The time after the first week of logs would have to repeat that week, and a country with rows on half of the days does so for 7
days with probability 1/128: one of 30 such countries in 21% of the schedules (computed). An hourly job would need two days of earlier
paths instead of 27 dates. The gain ends with the first weekend, since a source that one of the last 7 runs lacked is never awaited.

**Test:** `test_sparse_partitions.py`, with one expected failure, and `test_simulated_weeks.py` in `tests/service/scheduling/`.
