# A directory of `month=/day=` was read from January

**Found by:** a model that reviewed the fixes to tables and expressions.

**Symptom:** Logs from December to January trained December last.

**Cause:** The partitions have no year, and were ordered by their numbers.

**Earlier fix:** Within one directory or glob, up to six consecutive months are read across the new year if the last day of
December is at most a week before the first of January. In a table the commits decide, unless they interleave. A list of
paths keeps its order, and so does `predict`.

The first fix rotated the months after any gap of six, and so misordered February and October, or sampled days of two
quarters. Taking the year from the time of writing was rejected, because a copy or a bulk load changes it.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Until then,** it was open where two inputs have the same paths. December 1 to January 31 equals January and December of one year,
and is read from December, though 64e03f7 read it from January: every rolling window crosses the new year. Over six
months across a new year equal one year with a gap, and are read from January.

**Test:** `tests/service/submission/test_incomplete_dates.py`.
