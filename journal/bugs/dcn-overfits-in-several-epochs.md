# `dcn` overfits in several epochs

**Found by:** a model that tested serving independently.

**Symptom:** With `epoch_count = 3` on 100,000 generated rows, the run succeeds with a normalized entropy of 1.64,
against 0.99 with one epoch (measured).

**Cause:** The embeddings of rare values memorize their rows: the log loss on the training rows is 0.006. The divergence
guard sees only training rows.

**Status:** open. The reported metrics are true, and the gate refuses such a model. Failing a run by its holdout was
rejected, because a faulty holdout would then destroy a good model. The guide says to keep the default of one epoch.

**Test:** `tests/models/pytorch/test_served_model.py::test_dcn_with_several_epochs_is_not_worse_than_a_constant`, which
is expected to fail.
