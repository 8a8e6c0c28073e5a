# Sums of weights for each identifier were overfitted

**Found by:** a model that tested aggregated rows independently.

**Symptom:** Sums of the weights 1, 10 and 100 for each ad had a log loss of 0.5045, against 0.4882 for a constant and
0.4836 in 64e03f7.

**Cause:** The main effect of the identifier fitted the noise, so the dispersion was about 0. Where the trial ran, it
scored unseen identifiers, and the sign of its gain was random.

**Fix:** The dispersion leaves out fields with under 4 combinations for each value. Of 96 seeded jobs, 6 instead of 16
were then over 0.001 above 64e03f7, and 9 with a limit of 2 and a correction for the degrees of freedom. The trial's
gain must also exceed two standard errors, which left 1 instead of 4 among 72 of those jobs (measured).

**Cost:** Counts with strong effects of the identifier lose up to 0.028 of log loss, but stayed better than in 64e03f7.
One of 18 jobs with Zipf-distributed values lost 0.014.

**Status:** open for sparse sums with skewed traffic, which can keep 32 epochs: 0.3787 against 0.3713 in 64e03f7.

**Test:** `test_sums_of_weights_by_identifier_are_not_overfitted` and the expected failure
`test_sparse_sums_of_weights_with_skewed_traffic_are_not_overfitted` in
`tests/service/preparation/test_aggregated_rows.py`.
