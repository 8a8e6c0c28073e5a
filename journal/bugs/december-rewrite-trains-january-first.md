# A deletion in December made a table train January first

**Found by:** a model that tested the input fixes independently.

**Symptom:** After one deleted row of a table partitioned by `month`, the log loss rose by 4%.

**Cause:** The new year was decided by the commits of the files, not of their rows. The fallback needed days that meet.

**Earlier fix:** It is decided by the commits that first added the rows. Paths without a day after the first count as whole months.

**Cost:** Around the new year, the history of a table with `month=/day=` is read too. Monthly paths of only the first and
last months of one year [are read from December](months-without-year-start-in-january.md).

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Test:** `tests/service/submission/test_new_year_rewrites.py`.
