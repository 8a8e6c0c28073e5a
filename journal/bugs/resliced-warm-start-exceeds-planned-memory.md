# A warm start with more shards unpacked its base once for each shard

**Found by:** a model that tested release 785eb06d.

**Symptom:** With 50 million parameters, a base of one shard and six new shards, every worker of 1,152 MB was killed.

**Cause:** A replica read its slices in 16 threads, each of which unpacked the whole slice of the base to keep a sixth.

**Fix:** `SliceLayout.open_values` unpacks only the selected rows, and the slices that are read ahead are limited by
their bytes. The first slice is read alone to learn that size, which adds one read to the start.

**Test:** `tests/models/test_reslicing.py`.
