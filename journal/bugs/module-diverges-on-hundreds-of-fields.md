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

**Status:** open. Not tried: measuring the logit's response to one step on the workers.

**Test:** `test_module_that_sums_500_fields_does_not_diverge` in `tests/models/families/pytorch/test_many_fields.py` is expected to fail.
