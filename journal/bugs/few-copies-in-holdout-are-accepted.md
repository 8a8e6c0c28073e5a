# A holdout with few copies of training rows is accepted

**Found by:** a model that reviewed the documented limits.

**Symptom:** A holdout that is a thousandth of a large input and consists of copies is accepted. So is a holdout with 4%
copies.

**Cause:** `check_overlap` compares a sample of about 500,000 distinct training rows, and refuses only a significant
excess of matches above 5%.

**Status:** open. No fix was tried.

**Test:** `tests/service/test_holdout_leaks.py::test_holdout_with_few_training_rows_is_refused` is expected to fail.
