# The gate refused weekends of logs with a weak signal

**Found by:** a model that ran nightly jobs unattended. Release 785eb06d has the bug too.

**Symptom:** With an AUC of 0.62 and 30% fewer clicks on weekends, 5 of 21 healthy nights were refused for a normalized entropy of 0.991 to 0.998.

**Cause:** The checks of the calibration and of the loss ratio excuse a holdout's level that the incumbent misses too. The check of the entropy did not,
and it also counted a forecast for another day.

**Fix:** With an incumbent, the entropy is that of the candidate with the best intercept, which the comparison already computes.

**Cost:** A model with a weak signal and a calibration within `registry.max_calibration_ratio` no longer fails for the sum of both.

**Test:** `tests/nightly/test_usual_rates.py::test_level_of_a_weekend_does_not_count_as_a_lack_of_signal`
