# Holdout metrics can be optimistic

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** With `intercept.basis` equal to `holdout`, the metrics and the gate use the rows that the intercept
was fitted on.

**Cause:** There is one holdout.

**Status:** reproduced, and not changed. `fit_intercept` got the falling trend of `tests/models/evaluation/test_intercept.py` with 100
seeds. The table has the expected log loss on new rows minus that on the holdout, less the same difference for the true
probabilities, relative to the log loss (measured).

| Clicks in the holdout | Mean | Largest |
| --- | --- | --- |
| 31 | 0.03% | 0.25% |
| 313 | 0.02% | 0.11% |
| 3,124 | 0.005% | 0.06% |

The AUC does not depend on the intercept, but the reported calibration is closer to 1 than on new rows. Fitting on a part of
the holdout was not built, since it would add more noise to the metrics than this bias. The effect of held-out rows in
the tuning sample was not measured. [Warm starts](warm-start-evaluates-trained-rows.md) are a separate bug.
