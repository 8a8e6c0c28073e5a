# One campaign id refused a test of equality with a date

**Found by:** a model that tested tables and expressions independently.

**Symptom:** `utm_campaign <> '2026-03-01'` was refused if a row had `1736402918`. 64e03f7 ran it.

**Cause:** Any value that resembled a date in another notation was an error.

**Fix:** In a test of equality, only a value that may be the literal's own day is one. No other can change the result.

**Test:** `test_equality_ignores_other_notations_of_other_days` and the test after it in
`tests/data/expressions/test_expression_types.py`.
