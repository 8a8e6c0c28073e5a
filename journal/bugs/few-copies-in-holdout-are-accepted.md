# A holdout with few copies of training rows is accepted

**Found by:** a model that reviewed the documented limits.

**Symptom:** A holdout that is a thousandth of a large input and consists of copies is accepted. So is a holdout with 4%
copies.

**Cause:** `check_overlap` compares a sample of about 500,000 distinct training rows, and refuses only a significant
excess of matches above 5%.

**Status:** open.

**Tried and undone:** A limit of 1% refused the holdout with 4% copies, but also healthy jobs. Of 1,000 holdouts in which 1% to 5% of the rows were users who
returned from a day without repeats, it refused 3, and the limit of 5% none (simulated). In those 3, a user's label hardly ever changed, so the rows equal copies.
Neither limit refused any of 200 splits of Avazu and Criteo rows with random features (measured).

No rule on the sample can refuse the small holdout: a sample without any of its rows equals that of a clean holdout.

**Test:** `tests/service/test_holdout_leaks.py::test_holdout_with_few_training_rows_is_refused` is expected to fail.
