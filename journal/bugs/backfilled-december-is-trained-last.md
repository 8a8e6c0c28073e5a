# A backfilled December is trained after the next January

**Found by:** a model that tested the recent fixes independently.

**Symptom:** A table with a `month` partition but no year trains December last if it was committed after January.

**Cause:** The commits decide the new year, even if the days meet there.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Until then,** it was open. No fix was tried. January and December of one year can have the same partitions and commits, but the
statistics of a time column could tell the two apart.

**Test:** `tests/service/submission/test_incomplete_dates.py`.
