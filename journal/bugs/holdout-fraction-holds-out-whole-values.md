# `holdout_fraction` held out whole users of a large input

**Found by:** a model that tested the known limits independently.

**Symptom:** Five million rows of a million users reported an AUC of 0.501 for a model that has 0.714.

**Cause:** A sample of 1% seldom has two rows of one user, so the label conflicts among equal rows seemed
rare.

**Fix:** Conflicting pairs are scaled by the input's size over the sample's, as far as they exceed what a few
frequent values explain.

**Test:**
`tests/service/submission/test_repeated_features.py::test_small_sample_shows_whether_most_values_repeat_independently`.
