# Sums of weights for each identifier were overfitted

**Found by:** a model that tested aggregated rows independently.

**Symptom:** Sums of the weights 1, 10 and 100 for each ad had a log loss of 0.5045, against 0.4882 for a constant and
0.4836 in 64e03f7.

**Cause:** The main effect of the identifier fitted the noise, so the dispersion was about 0. Where the trial ran, it
scored unseen identifiers, and the sign of its gain was random.

**Fix:** [The further epochs of aggregated rows were undone](aggregated-rows-learn-less.md). Leaving identifiers out of the
dispersion had still given sparse sums with skewed traffic 0.3787, against 0.3713 in 64e03f7.

**Test:** `test_sums_of_weights_by_identifier_are_not_overfitted` and
`test_sparse_sums_of_weights_with_skewed_traffic_are_not_overfitted` in
`tests/service/submission/test_aggregated_rows.py`.
