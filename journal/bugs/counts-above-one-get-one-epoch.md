# Counts with a minimum above 1 got one epoch

**Found by:** a model that tested aggregated rows independently.

**Symptom:** The log loss was 0.2799, as in 64e03f7, against 0.2753 with 32 epochs.

**Cause:** Counts had to be multiples of the smallest one.

**Fix:** Any integers are accepted too. The mean loss of 162 seeded jobs fell by 0.004, and that of one job with sums
of 3, 7 and 50 rose by 0.0013. Twelve jobs with rounded soft labels kept their loss (measured). The cost is the time
of the epochs.

**Test:** `test_counts_with_a_minimum_above_one_get_further_epochs` in
`tests/service/preparation/test_aggregated_rows.py`.
