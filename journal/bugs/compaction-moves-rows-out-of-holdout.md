# A compaction moves rows across `holdout_fraction`

**Found by:** a model that tested release 785eb06d.

**Symptom:** After 12 CSV files above 64 MiB were concatenated, the same job trained on about 90% of the rows that it
had held out.

**Cause:** The split hashes the bin of each numeric feature, and the bins come from a sample that depends on the
division into files.

**Status:** open, and no fix was built. Hashing the raw values needs them in every batch, which `fm` does not decode.
Leaving numeric fields out makes different rows look like copies. Either changes the split of every such job. A chain
inherits its bins, and `data.row_id` avoids the fault.

**Test:** `tests/data/holdout/test_compacted_split.py`, which is expected to fail.
