# A rare sentinel shared its bin with real values

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** A −1 in 0.3% of the rows and the real values below 0.003 both got 0.135. Their true rates were 0.331 and
0.028, and they now get 0.327 and 0.025 (measured).

**Cause:** Quantiles see only ranks, and a value got its own bin only with over 1/32 of the rows.

**Fix:** A gap beside a repeated value is also a boundary if the sign changes there, or if it is wider than an average
bin. Rejected without building them: a bin for every repeated value gives a column with three decimals 1,000 bins; one
for each extreme value gives a counter a tiny last bin; and one for a value that is alone in its logarithmic bin misses
the birth year 1900. A warm start keeps its bins.

**Limit:** A rare nonzero value amid real ones, such as an imputed mean, still shares their bin.

**Test:** `test_rare_sentinel_has_its_own_bin` and the two tests after it in `tests/data/sampling/test_bin_choice.py`.
