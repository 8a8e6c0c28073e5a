# Two quarters of one year were trained in reverse

**Found by:** a model that tested the fixes of file order independently.

**Symptom:** Months 1 to 3 and 10 to 12 under `clicks_2026/`, or in a table, were trained from October.

**Cause:** The [rule for the new year](months-without-year-start-in-january.md) saw only a year partition.

**Earlier fix:** Whole months keep their order if all paths have the same year. So do months that a table has committed in it.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Until then,** it was open for whole months of December 2026 and January 2027 under `clicks_2026/`. January and December of 2026
have the same paths.

**Test:** `tests/service/submission/test_incomplete_dates.py`.
