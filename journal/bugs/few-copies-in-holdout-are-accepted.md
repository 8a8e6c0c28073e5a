# A holdout with few copies of training rows is accepted

**Found by:** a model that reviewed the documented limits.

**Symptom:** A holdout that is a thousandth of a large input and consists of copies is accepted. So was a holdout with 4%
copies.

**Cause:** `check_overlap` compares a sample of about 500,000 distinct training rows, and refused only a significant
excess of matches above 5%.

**Fix:** The limit is 1%. Neither limit refused any of 200 splits of Avazu and Criteo rows with random features (measured), or of 200 logs with repeated
impressions in sessions. Of 1,000 holdouts in which 1% to 5% of the rows were users who returned from a day without repeats, 1% refused 3 and 5% none. In those 3,
users' logits had a standard deviation of 3 or 4, so a user's label hardly ever changed (simulated).

**Still open:** The sample holds a copied row as seldom as any other. If it has no copy, it equals the sample of a clean holdout, so no rule on it can refuse
a small holdout. Fewer than 1% of copies are accepted too.

**Test:** `tests/service/test_holdout_leaks.py::test_holdout_with_few_training_rows_is_refused`, whose small holdout is expected to fail.
