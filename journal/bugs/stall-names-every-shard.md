# Between checkpoints, a stall's reason listed every shard as missing

**Found by:** a model that tested commit 785eb06d.

**Symptom:** Only shard 1 could not store its contribution, but the reason named all three.

**Cause:** Those contributions are retained under `versions/`, and the diagnosis looked only under `rounds/`.

**Fix:** It lists both, like the stall timer, and takes the key from the stage. The reason names the shards of the
earliest incomplete step. At first it knew only a round's first step, so a stall on the join's replies or on a slice named none.

**Test:** `test_stall_names_only_the_shard_whose_contribution_is_missing` in `tests/simulation/test_stall_records.py`.
