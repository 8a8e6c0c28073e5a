# `fm` missed an interaction on some samples

**Found by:** a test on another NumPy version.

**Symptom:** An exclusive or on 10 shards had a log loss of 0.45 and 0.67 on 2 of 24 samples, and 0.29 on the
others.

**Cause:** Unknown. The merge rule has changed since.

**Status:** not reproduced. The job of `test_factors_learn_an_interaction_that_linear_weights_cannot` had a log
loss of 0.11 on each of the samples with seeds 2 to 25, and of at most 0.12 with 100 further seeds (measured).

**Test:** none.
