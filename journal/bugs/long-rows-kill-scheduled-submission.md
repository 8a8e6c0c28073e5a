# Long rows exhausted the memory of a scheduled submission

**Found by:** a model that tested release 785eb06d.

**Symptom:** With about 1,500 values in a row, the submitting function of 3,008 MB was killed at each attempt, and the
date stayed pending.

**Cause:** The sample had a fixed number of rows, whatever their size. Selecting its lists also took three int64 indices
for each value, and eight wide row groups were open at a time.

**Fix:** A sample that exceeds `MAX_SAMPLE_SIZE` is read again with a quarter of the rows at the same positions. A
selection of all rows needs no indices, and `Layout.column_size` limits the open row groups. Long lists are sampled
more than once, and the bins and defaults of such inputs come from fewer rows.

**Test:** `tests/data/sampling/test_memory_sizes.py`.
