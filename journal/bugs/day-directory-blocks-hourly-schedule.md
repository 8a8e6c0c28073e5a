# An hourly schedule on a day's directory waited for the previous day

**Found by:** a model that tested the waits. Release 785eb06d had the bug too. The oracle then showed the second symptom.

**Symptom:** With `train = "logs/dt={date-1h:%Y-%m-%d}"`, each hour from 01:00 on waited for hours of the previous day, which existed.
A nightly job on `logs/{date-1:%Y/%m}` has the same shape. Without a punctual run, such jobs also waited for the partition that starts at
their date.

**Cause:** The wait moved the partitions of the last runs by one interval, although such a path stays for a whole period and then jumps.
It also took any template in a path to name the date's own partition.

**Fix:** A partition is not awaited if the paths of the date do not name its time, but those of the last run named the time with the same
offset. For a path whose period is at most the interval, or that has the date of an export, both answers are equal, so nothing changes.
If all templates are before the date and a period includes it, nothing after the date is due.

**Tried:** Applying the second rule to each series failed the oracle, because a source that lacks the first hour of a day is in no listing.

**Cost:** A job that also has a path with `{date}` itself keeps the earlier rule for partitions after its date.

**Test:** `test_date_waits_only_for_partitions_that_its_paths_can_list` in `tests/service/scheduling/test_simulated_weeks.py`.
