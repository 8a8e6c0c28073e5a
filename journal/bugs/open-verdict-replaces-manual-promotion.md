# A repeated gate replaced a corrected model

**Found by:** a model that tested the fixes of the store and the registry independently.

**Symptom:** Minutes after a corrected run was promoted by hand, the watchdog served the discarded run of that
date.

**Cause:** [Open verdicts](client-import-error-decides-gate.md) are repeated, and the gate refused only after
a later date.

**Fix:** It also refuses if a model of the same date was promoted since the open verdict.

**Test:**
`tests/nightly/test_transient_errors.py::test_open_verdict_does_not_replace_a_later_promotion_of_its_date`
