# A module that sums hundreds of embeddings diverges with the default rate

**Found by:** a model that fixed [the same fault of `dcn`](dcn-diverges-on-hundreds-of-fields.md).

**Symptom:** A linear module and a factorization machine of type `torch` fail as diverged on 1,000 fields, and the latter also on 200.
A multilayer perceptron on the concatenated embeddings finishes on both.

**Cause:** As for `dcn`: all embeddings correct the same error at a rate of 0.05.

**Attempt:** The default of `dcn`, 2 divided by the field count, was implemented for modules and reverted. The right rate depends on how the
module pools its embeddings, and no builder may run at submission. Gains over a constant, of a possible 0.07 (measured once each):

| Module | Fields | Rows | Rate 0.05 | 2 / fields |
| --- | --- | --- | --- | --- |
| Factorization machine | 200 | 50,000 | Diverges | 0.031 |
| Multilayer perceptron | 200 | 50,000 | 0.053 | 0.052 |
| Mean, as in a default `nn.EmbeddingBag` | 120 | 250,000 | 0.013 | 0.006 |

A working module would lose over half of its gain without an error, whereas the divergence names the key that decides.

**Second attempt, undone:** Each minibatch measures that pooling. The sum of the lengths of its embeddings' gradients, over the sum of its logits' gradients, is
the logit's response to a first AdaGrad step. Above 100 fields, the rate of that minibatch is lowered until the response is 2, but not below 2 divided by the field count.
A module with a normalization layer, a job that raises the rate above 0.05, another task and a run of kernel version 6 have no limit. Normalized entropy before and
after the first version, which had neither exception and started at 41 fields (measured once each):

| Fields and rows | Linear | Factorization machine | Multilayer perceptron | Mean |
| --- | --- | --- | --- | --- |
| 60 Zipf fields, 50,000 | 0.870, 0.874 | 0.905, 0.876 | 0.867, 0.868 | 0.977, 0.977 |
| 120 Zipf fields, 50,000 | 0.978, 0.954 | 1.139, 0.952 | 0.923, 0.923 | 0.997, 0.997 |
| 200 uniform fields, 30,000 | Diverges, 0.990 | Diverges, 0.991 | 0.945, 0.946 | 1.000, 1.000 |
| 500 uniform fields, 10,000, on 8 shards | Diverges, 0.999 | Diverges, 1.001 | 1.000, 1.000 | 1.000, 1.000 |

The run with 1.139 had succeeded.

**Regression:** A model that tested that version found that a module which normalizes small embeddings has huge slopes, and stopped learning:
1.079 for 0.790 on 42 fields. With the lower bound alone, batch normalization still lost up to 0.02 on 400 fields, and a linear module with two ids
beside 98 small fields 0.011. Hence the exception and the 100 fields. With the bound, 200 and 400 fields give these losses (20,000 rows of three
kinds, measured once each): a linear module 0.959 to 1.007 for 0.988 or more, a factorization machine 1.000 to 1.004 where it diverged, and two towers
with a cosine between 0.008 less and 0.017 more.

The limit was removed, because even that version could slow a module that normalizes without a layer, and a chain of an earlier release, without any
error. Commit 98d4ab4c has it.

**Runs that succeeded:** Of 41 random modules with 60 to 200 fields and no holdout, 8 factorization machines succeeded 5% to 59% above a constant (measured). The guard
had added its margin of 5% to the allowance for noise. If the progressive loss of a binary module still exceeds that margin in its last rounds, the larger of the two now applies. Three
of the 8 then fail as diverged, and the others have at most 10,000 rows. Without the condition on the last rounds, one of 60 modules on reversed or replaced effects failed although it beat a constant.

**Status:** open. A factorization machine can diverge from 60 fields, or succeed with a bad model on few rows without a holdout. Not tried: a limit that starts only after a progressive loss above a constant's.

**Test:** `test_module_that_sums_500_fields_does_not_diverge` in `tests/models/families/pytorch/test_many_fields.py` is expected to fail.
`test_module_without_an_overshoot_keeps_the_default_rate` guards against the regressions, and
`test_module_whose_progressive_loss_is_worse_than_a_constant_fails_or_is_usable` shows the guard.
