# A directory of `month=/day=` was read from January

**Found by:** a model that reviewed the fixes to tables and expressions.

**Symptom:** Logs from December to January trained December last.

**Cause:** The partitions have no year, and were ordered by their numbers.

**Fix:** Within one directory, glob or table, the months after a gap of six or more missing ones come first. A list
of paths keeps its order, and so does `predict`. Taking the year from the time of writing was rejected, because a
copy or a bulk load changes it. Logs of more than six months across a new year are still read from January: they
have the months of one year with a gap. Conversely, a directory with only January and December of one year is read
from December.

**Test:** `tests/service/preparation/test_incomplete_dates.py`.

For the open case, `test_months_without_a_year_may_span_the_new_year` has an expected failure.
