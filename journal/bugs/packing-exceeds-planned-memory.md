# The last checkpoint of a large linear model exceeded the planned memory

**Found by:** a model that ran the jobs of `benchmarks.planned_memory` with 320 million parameters.

**Symptom:** The only worker of a `linear` model was killed at its planned 3,648 MB in both of two runs. One finished on a larger worker. The other, on overloaded cores, stalled.

**Cause:** `pack_state` held the flags of the values and those of the optimizer state together. Each takes a byte for each row of 8 bytes.

**Fix:** It frees the first flags before it computes the second. The job then peaked at 3,357 MB, with 3,447 MB predicted (measured, one run).

**Test:** `test_packing_holds_one_flag_for_each_row_at_a_time` in `tests/models/test_reslicing.py`.
