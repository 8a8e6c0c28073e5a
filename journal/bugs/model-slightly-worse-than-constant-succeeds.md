# A model that is slightly worse than a constant succeeds

**Found by:** the quality benchmark, in 4 of 200 default jobs.

**Symptom:** On 3,000 to 33,000 rows with random labels, the holdout's normalized entropy is 1.002 to 1.008 with
defaults, and up to 1.016 on 18 shards (measured).

**Cause:** The model fits noise, and the divergence guard scores only training rows.

**Status:** open. No fix was tried. The reported holdout metrics are true, and a registry's gate checks them.

**Test:** `tests/models/test_default_quality.py::test_model_of_random_labels_is_not_worse_than_a_constant`,
expected to fail.
