# The gate admits a loss ratio above its limit

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** With `max_log_loss_ratio = 1.002`, a ratio of up to 1.005 passes.

**Cause:** The gate adds two standard errors of the ratio, up to 0.003.

**Status:** a documented limit. Without the allowance, the gate [refused](../nightly.md) 1 of 14 healthy
nights at 1.0024. A second trial had 30 comparisons of healthy nights from one distribution, with 10,000 training
rows and 1,000 holdout rows each (measured). An exact bound would refuse 4, at ratios of 1.0024 to 1.0041, and the
allowance refused none. One of them had a ratio of 1.0033 with a standard error of 0.0015, which is also what a model
that is truly 0.3% worse shows. Only a larger holdout separates the two, and it lowers the allowance. The guide states
the allowance as part of the bound.

**Test:** `tests/nightly/test_gate.py::test_ratio_above_max_log_loss_ratio_is_refused_despite_noise`, expected
to fail.
