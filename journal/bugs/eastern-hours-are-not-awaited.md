# A schedule did not wait for the last hours of a day in an eastern zone

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With Tokyo hours in `dt={date}` and a due time of 16:00 UTC, a run started with 17 of 24 hours.

**Cause:** The fix for [future partitions](future-partitions-are-awaited.md) read every hour as UTC.

**Fix:** From 10:00 UTC, the date has ended in some zone, so the rows' hours of that date are awaited if the last runs
had them. The price is that, with UTC logs, such a schedule waits for the whole day after a backfill.

**Test:** `test_hours_of_a_day_that_has_ended_in_an_eastern_zone_are_awaited` in
`tests/service/scheduling/test_layouts.py`.

**Status:** that price is open, and `test_future_hours_of_utc_logs_are_not_awaited_at_noon` is expected to fail for it. The
first version of the fix also delayed a schedule without any run, which a model found. The modification times of the files
could tell the zones apart, but were not tried.
