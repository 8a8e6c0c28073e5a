# A schedule did not wait for the last hours of a day in an eastern zone

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With Tokyo hours in `dt={date}` and a due time of 16:00 UTC, a run started with 17 of 24 hours.

**Cause:** The fix for [future partitions](future-partitions-are-awaited.md) read every hour as UTC.

**Fix:** From 10:00 UTC, the date has ended in some zone, so the rows' hours of that date are awaited if the last runs
had them. With UTC logs, such a schedule then waited for the whole day after a backfill. So an hour after the due time is
no longer awaited if the previous date's newest file of that hour was modified an hour after that date's due time. That evidence is ignored if
any hour was modified over 15 minutes before its end in UTC, as in an eastern zone, or if none was modified by the due time, as in logs
that were copied later. Such logs wait until a run on time has replaced the backfill as the last one.

**Cost:** For each dated path, one listing of the path and one of each hour's directory in each attempt that would otherwise wait for future hours.

The first use of modification times compared with the hour's start. A model showed that it lost the last hour in UTC+1. Logs in
UTC+1 that are always 45 minutes late still look like prompt logs in UTC, and are awaited only up to an hour after the due time.

**Test:** The tests of an eastern zone and `test_future_hours_of_utc_logs_are_not_awaited_at_noon` in
`tests/service/scheduling/test_layouts.py`. The first version of the fix also delayed a schedule without any run, which a model found.
