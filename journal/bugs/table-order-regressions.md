# Three tables were trained with old days last

**Found by:** a model that tested the fixes of file order independently.

**Symptom:** On ten daily appends from December 27, the holdout's AUC fell from 0.80 to 0.20 in three cases.

**Cause:**

| Table | Cause |
| --- | --- |
| `month=/day=`, and the oldest day is overwritten | Only the commit of that one file was compared with January's |
| `month=/day=`, and the table is named `clicks_2026` | A [stated year](month-gap-ignores-stated-year.md) precedes the commits |
| No partitions, and one day's `event_time` is a year ahead | A time column [places every file](corrected-day-is-trained-last.md) |

**Fix:** December precedes January if any of its files was committed no later than January's last one.

**Status:** open for the other two. The second has the commits of a table of 2026 whose January was backfilled. The third
has those of a backfill after one recent day, and the test shows both with equal statistics. Release 64e03f7 read such
a table by commit, which is right for the wrong year, and wrong for the backfill and for every corrected day. Ignoring
times after their commit would separate only a wrong year in the future. It was not built.

**Test:** `test_corrected_day_of_december_precedes_january` in `tests/service/preparation/test_corrected_days.py`.
`test_table_with_a_year_in_its_name_may_continue_in_the_next_year` and one case of `test_second_append_is_a_year_ahead`
are expected to fail.
