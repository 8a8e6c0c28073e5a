# A head that its holdout showed to be worse than a constant succeeded

**Found by:** a model that tested release 785eb06d.

**Symptom:** A second label that was logged only in the last 10 hours gave a head with a normalized entropy of 1.18.

**Cause:** Without a registry, nothing acted on the holdout's metrics.

**Fix:** Such a run fails. Both the model and the constant get their best intercepts on the holdout, so one that has lost clicks
fails no good model. With a registry, the gate still decides. The first version had [too many exceptions](holdout-check-accepts-worse-than-constant.md).
The cost is that a holdout with wrong labels fails the run, unless `divergence_check_fraction` is 0.

**Test:** `test_model_that_is_worse_than_a_constant_on_its_holdout_fails` in
`tests/models/evaluation/test_constant_comparison.py`.
