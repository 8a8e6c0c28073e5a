# The first gate after an upgrade ran out of memory while it mirrored earlier models

**Found by:** a model that tested release 785eb06d.

**Symptom:** With 7 earlier models of 88M parameters on one shard, the gate was killed at 3,008 MB.

**Cause:** It copied a slice of each model at the same time.

**Fix:** `restore_recent_models` copies one model at a time. The case was not repeated at that size.

**Test:** `test_gate_restores_the_slices_of_one_model_at_a_time` in `tests/nightly/test_lost_buckets.py`.
