# `predict` truncates a cross of long lists

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** A row with two crossed lists of 2,000 elements is predicted at 0.73, and at 0.27 with the lists
reversed.

**Cause:** `predict` uses the first 2²⁰ combinations without an error. Training allows 1,024.

**Fix:** For `fm` and `linear`, which count a repeated element once, the repeats of such a row are removed first. A row
that still exceeds the limit is refused with its number, the cross and the limit. Scoring all combinations has no bound
on memory: three lists of 2,000 elements would need 32 GB of hashes. A refusal alone broke a test of padded lists.

**Test:** `tests/models/serving/test_serving_limits.py::test_cross_of_long_lists_does_not_depend_on_their_order`.
