# The intercept miscalibrated models of heavy-tailed weights

**Found by:** a model that tested the workers independently.

**Symptom:** Counts with a Zipf distribution gave calibrations of 0.91 to 1.05, twice with the basis `mature
rows`.

**Cause:** A uniform sample of rows missed the few rows that decide a weighted mean, and the tests for a
change assumed the noise of unweighted rows.

**Fix:** A row with k times the mean weight is k times as likely to be sampled, which at most doubles the
sample. Each cell's variance comes from its squared residuals.

The table has the root mean square error of the calibration on new rows. The logs have 400,000 impressions at a constant
click rate, a quarter of the negative rows and a timestamp feature. The oracle knows the true logits, and fits only a
weighted intercept (measured, 12 seeds each).

| Weights | 64e03f7 | Now | Oracle | Seeds in which the oracle misses 5% |
| --- | --- | --- | --- | --- |
| 1, 10 or 100 | 0.045 | 0.014 | 0.011 | 0 |
| Lognormal(1) | 0.050 | 0.012 | 0.009 | 0 |
| Lognormal(3) | 0.14 | 0.14 | 0.11 | 10 |
| Pareto(1) | 0.44 | 0.45 | 0.52 | 12 |

Of 216 jobs with a constant rate, 64e03f7 took 16 for late labels, and now none is. The cost is that real late labels
need more evidence: with 1% of the weights at 100, three of eight jobs had 0.95 to 0.96 instead of 1.00 to 1.03.

**Earlier status:** open for the last two distributions, for which no model can promise 5%. On 200,000 new weighted rows, the
true probabilities miss it in 10 and 11 of the 12 seeds. Ignoring or capping the weights is right only if the heaviest
rows click like the others, which the logs cannot show. With lognormal(3), nine of ten logs of this size have no row
among the heaviest one in four million. Those rows have 2.1% of the weight, so the same logs fit weighted click rates
that differ by a quarter.

**Status:** weights that a few rows dominate are refused. A tail just below that threshold is [still open](../weight-kinds.md).

**Test:** `test_heavy_tailed_weights_give_calibrated_predictions` in `tests/service/test_calibration.py`.
`test_weights_without_a_finite_mean_are_refused_until_they_are_capped` shows the refusal.
