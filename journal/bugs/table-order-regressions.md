# Three tables were trained with old days last

**Found by:** a model that tested the fixes of file order independently.

**Symptom:** On ten daily appends from December 27, the holdout's AUC fell from 0.80 to 0.20 in three cases.

| Table | Cause | Fix |
| --- | --- | --- |
| `month=/day=`, and the oldest day is overwritten | Only the commit of that one file was compared with January's | The commits decide only if all files of one side precede those of the other |
| `month=/day=`, and the table is named `clicks_2026` | A [year in a name](month-gap-ignores-stated-year.md) held for every month | It holds only if the first and the last month are whole |
| No partitions, and one day's `event_time` is a year ahead | A time column that advanced in two thirds of the files placed every file | That rule is removed. A file leaves the order of the commits only if it is a [correction](corrected-day-is-trained-last.md), or if the files then cover their times without a gap or a repeat |

**Cost:** 600 seeded Delta Lake and Iceberg tables got one to three of ten changes, such as a wrong clock, a correction,
a backfill, a late batch and an expiry. These were read in time order (measured):

| Version | Tables in time order | Out of order, though in order with 64e03f7 |
| --- | --- | --- |
| 64e03f7 | 239 | |
| Before the fix | 396 | 21 |
| After the fix | 444 | 2 |

In one of those two, the wrong clock has exactly the times of a deleted day. In the other, the event time has a wrong
clock while a random date attribute has neither a gap nor a repeat. They equal a correction and a backfill.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Until then,** it was open for a late batch of an existing day, and for a backfill that leaves a gap or sets `updated_at`. They are
read by commit, as in 64e03f7, though the removed rule placed the first two. They have the commits and statistics of a
wrong clock, or of new rows about old orders.

**Test:** `tests/service/submission/test_corrected_days.py`.
