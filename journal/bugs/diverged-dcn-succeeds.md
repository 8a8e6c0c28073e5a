# A diverged network succeeded

**Found by:** a model that tested serving independently.

**Symptom:** A `dcn` run with a normalized entropy of 2.42 succeeded and was exported.

**Cause:** Networks had no default `divergence_check_fraction`, so their final model was not checked.

**Fix:** Every type has the check of the final model. A user's module is judged by its own loss function, since
`pos_weight` raises the log loss on purpose. It fails if it is worse than a constant and its loss has risen. A first
rule compared only the final loss with the initial one, and accepted a regression whose loss had gone from 0.56 to 308
and back to 0.28, against 0.21 for a constant. So the mean progressive loss counts too. The cost is one forward pass
over up to 100,000 rows for `dcn`, and four for a user's module.

**Test:** `tests/models/pytorch/test_served_model.py::test_diverged_network_fails_unless_the_guard_is_disabled`.
