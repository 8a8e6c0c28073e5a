# A model that is slightly worse than a constant succeeds

**Found by:** the quality benchmark, in 4 of 200 default jobs.

**Symptom:** On 3,000 to 33,000 rows with random labels, the holdout's normalized entropy is 1.002 to 1.008 with
defaults, and up to 1.016 on 18 shards (measured).

**Cause:** The model fits noise, and the divergence guard scores only training rows.

**Status:** fixed where tuning [reduces the rates](noise-fields-give-worse-than-constant.md), which lists the open cases.

**Earlier attempt:** Scaling the logits by a slope that is fitted on a fifth of the rows lowered the mean of 12 seeds
from 1.009 to 1.002, but left the worst at 1.011, and raised the worst with a signal from 0.969 to 0.972 (measured).
So few rows do not tell a weak signal from none. The reported holdout metrics are true, and a registry's gate checks them.

**Test:** `tests/models/test_default_quality.py::test_model_of_random_labels_is_not_worse_than_a_constant`.
