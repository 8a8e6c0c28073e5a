# Only 1,000 partitions of a day were awaited

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** Of 1,200 publishers, the first 150 could be missing.

**Cause:** A registry's entry kept the last 1,000 ranges in the order of their names.

**Fix:** It drops only ranges that end over a day before the 1,000 newest.

**Test:** `test_each_of_many_series_is_awaited` in `tests/service/scheduling/test_layouts.py`.
