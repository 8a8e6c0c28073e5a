# The gate admits a loss ratio above its limit

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** With `max_log_loss_ratio = 1.002`, a ratio of up to 1.005 passes.

**Cause:** The gate adds two standard errors of the ratio, up to 0.003.

**Status:** open, and kept on purpose. Without the allowance, the gate [refused](../nightly.md) 1 of 14 healthy
nights at 1.0024. A larger holdout has a smaller standard error.

**Test:** `tests/nightly/test_gate.py::test_ratio_above_max_log_loss_ratio_is_refused_despite_noise`, expected
to fail.
