# A diverged network succeeded

**Found by:** a model that tested serving independently.

**Symptom:** A `dcn` run with a normalized entropy of 2.42 succeeded and was exported.

**Cause:** Networks had no default `divergence_check_fraction`, so their final model was not checked.

**Fix:** Every type has the check of the final model. A user's module is judged by its own loss function, since
`pos_weight` raises the log loss on purpose. It fails if it is worse than a constant and its loss has risen. A first
rule compared only the final loss with the initial one, and accepted a regression whose loss had gone from 0.56 to 308
and back to 0.28, against 0.21 for a constant. So the mean progressive loss counts too. The cost is one forward pass
over up to 100,000 rows for `dcn`, and four for a user's module.

That check alone passed the run above: the network had memorized its last rows, with a log loss of 0.045 on them and
0.364 on the holdout (measured). So the progressive loss of the last rounds, 0.35 there, has the same limit. A
regression is exempt from this part, because one outlier would fail a healthy run.

**Test:** `test_diverged_network_that_memorizes_its_last_rows_fails` and `tests/models/families/pytorch/test_served_model.py::test_diverged_network_fails_unless_the_guard_is_disabled`.
