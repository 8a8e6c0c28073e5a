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

Two rules that fit nothing to the holdout were tried and undone. The table has the root mean square error of the offset (simulated
logits, 12 seeds). Both lose far more on new rows than the bias above, and the first still lets the holdout choose.

| Rule | A trend | A step 3 days before the end | 1 day before | An accelerating rise |
| --- | --- | --- | --- | --- |
| **The holdout moves the level** | 0.015 | 0.038 | 0.047 | 0.024 |
| It only confirms the level of the last rows | 0.021 | 0.014 | 0.067 | 0.096 |
| It is ignored | 0.021 | 0.228 | 0.275 | 0.150 |

No rule that uses the holdout can remove the bias. The metrics must be those of the export on all holdout rows, so they cannot leave
out the rows that moved the offset, or use another offset for each fold.

**Test:** `test_offset_does_not_fit_the_rows_of_the_metrics` in `tests/models/evaluation/test_intercept.py`, expected to fail.
