# Holdout metrics can be optimistic

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** With `intercept.basis` equal to `holdout`, the metrics and the gate use the rows that the intercept
was fitted on.

**Cause:** There is one holdout.

**Status:** documented, and not measured. Compare models on a later day that neither has used.
