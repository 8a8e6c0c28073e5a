# The gate refused every night with `round_count = 1` on several shards

**Found by:** a model that tested the nightly chain independently.

**Symptom:** 24 healthy nights were refused for a training normalized entropy of exactly 1.0000.

**Cause:** The shards of a round score their rows with the previous version, which in the only round is the
untrained one.

**Fix:** A run of one round is judged on its holdout only.

**Test:** `tests/nightly/test_gate.py::test_loss_of_the_untrained_model_does_not_refuse_a_single_round`.
