# A `deepfm` with one shard exceeded its planned memory

**Found by:** a model that tested release 785eb06d.

**Symptom:** A warm start with 100 million parameters peaked at about 2,020 MB on workers of 1,728 MB, and stalled.

**Cause:** The first merge joins the table and the dense layers in a new buffer. The planner counts that copy for
families with `has_dense_parameters`, which `deepfm` did not set.

**Fix:** It sets the flag. That job is now predicted at 2,063 MB and gets 2,304 MB. Jobs with several shards plan one
more copy of each slice that is being merged.

**Test:** `tests/models/test_reslicing.py` compares the flag with the exchanges of each family.
