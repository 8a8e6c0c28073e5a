# Holdout metrics can be slightly optimistic

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** With `intercept.basis` equal to `holdout`, the metrics and the gate use the rows that the intercept
was fitted on. A warm start with a larger `holdout_fraction` than its base, or from release 0.1.0, evaluates
rows that the base has trained on.

**Cause:** There is one holdout, and a model cannot forget rows.

**Status:** open, known from reading only. No measurement or fix was tried. Compare models on a later day that
neither has used.

**Test:** none.
