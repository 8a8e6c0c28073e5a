# Holdout metrics can be optimistic

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** With `intercept.basis` equal to `holdout`, the metrics and the gate use the rows that the intercept
was fitted on. A warm start with a larger `holdout_fraction` than its base, or from release 0.1.0, evaluates
rows that the base has trained on.

**Cause:** There is one holdout, and a model cannot forget rows.

**Status:** open. The first case was not measured. The second is not slight: on 20,000 rows of unique users, a warm start
that raised the fraction from 0.2 to 0.4 reported an AUC of 0.875 for a model that has 0.5 (measured). No fix was
tried. Compare models on a later day that neither has used.

**Test:** `tests/service/test_holdout_leaks.py::test_warm_start_with_a_larger_fraction_has_not_seen_its_holdout`,
expected to fail.
